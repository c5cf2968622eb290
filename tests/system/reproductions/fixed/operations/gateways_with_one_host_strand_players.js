// Steps 2 and 4 of "Moving from one machine to several", where the new gateways have the public host of the former ones,
// as behind one proxy or NAT. No client learns a new address, so all are without a gateway once the former ones stop.
// --control gives the new gateways another host.
import { Cluster, IS_CONTROL, allocateAddress, awaitResultCode, expectEqual, pollCondition, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({
  gatewayCount: 2,
  configureProcesses(city) {
    city.gateways.forEach((address, index) => city.commandLines.get(`gateway-${index}`).push("--advertise", address));
  },
});
const clients = await cluster.connectClients("ada", "bob", "eve", "kim");

// Process ids are below 2 ** 22, so no other script has the host of the control.
const newGateways = [0, 1].map(() => `ws://${allocateAddress().replace(/(?<=^127\.)\d+/, (octet) => Number(octet) + (IS_CONTROL ? 64 : 0))}`);
for (const [index, address] of newGateways.entries()) {
  cluster.commandLines.set(`new-gateway-${index}`, ["gateway", "--listen", address, "--advertise", address, "--threads", 1, ...cluster.getAccessOptions(0, "gateway")]);
  cluster.startProcesses(`new-gateway-${index}`);
}
await pollCondition(() => clients.every((client) => newGateways.includes(client.standbyGateway)), 15_000);
await sleep(1000);

await cluster.stopProcesses(["gateway-0", "gateway-1"], "SIGTERM");
const codes = await Promise.all(clients.map((client) => awaitResultCode(client.actions.call("ping"), 15_000)));
expectEqual("the results of the players' next actions", codes, ["ok", "ok", "ok", "ok"]);
