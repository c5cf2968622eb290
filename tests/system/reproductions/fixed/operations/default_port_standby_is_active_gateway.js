// Gateways are on the default port, and their addresses have no port, as in "Three machines". A gateway advertises its
// address with the port, so clients take the two spellings for two gateways. After a restart of the other gateway, their
// standby is a second connection to the active one. --control gives the clients addresses with the port.
// Needs root.
import { Cluster, IS_CONTROL, allocateAddress, expectEqual, sleep, waitUntil } from "../../harness/index.js";

const [, ...octets] = allocateAddress().split(":")[0].split(".").map(Number);
const hosts = [100, 164].map((offset) => `127.${octets[0] + offset}.${octets[1]}.${octets[2]}`);
const cluster = await Cluster.start({
  gatewayCount: 2,
  configureProcesses(city) {
    hosts.forEach((host, index) => city.commandLines.set(`gateway-${index}`,
      ["gateway", "--listen", `ws://${host}:80`, "--advertise", `ws://${host}`, "--threads", 1, ...city.getAccessOptions(0, "gateway")]));
    city.gateways = hosts.map((host) => `ws://${host}${IS_CONTROL ? ":80" : ""}`);
  },
});
const clients = await cluster.connectClients(...Array.from({ length: 12 }, (_, index) => `player${index}`));
await waitUntil("every client has a standby", () => clients.every((client) => client.standbyGateway));
await sleep(3000);

await cluster.stopProcesses("gateway-1", "SIGTERM");
await sleep(1000);
cluster.startProcesses("gateway-1");
await sleep(3000);
const getHost = (address) => address && new URL(address).hostname;
const affectedCount = clients.filter((client) => getHost(client.standbyGateway) === getHost(client.activeGateway)).length;

cluster.sendSignal("gateway-0", "SIGSTOP");
const startTime = performance.now();
await Promise.all(clients.map((client) => client.actions.call("ping")));
console.log(`a pause of gateway-0 delayed an action by ${Math.round(performance.now() - startTime)} ms`);
expectEqual("the number of clients whose standby is their active gateway", affectedCount, 0);
