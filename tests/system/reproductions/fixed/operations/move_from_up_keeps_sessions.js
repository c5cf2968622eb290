// Moving a city from `nimbara up` to separate machines, as docs/operations/deployment.md describes, leaves its players without a
// gateway: they know only the two of `up`. Each further machine is another loopback address.
import fs from "node:fs";
import { Client } from "@nimbara/client";
import { allocateAddress, awaitResultCode, expectEqual, pollCondition, requireCommand, runCommand, waitUntil } from "../../harness/index.js";
import { initializeCity } from "../../harness/launcher.js";

const city = await initializeCity(["--gateways", [0, 1].map(() => `ws://${allocateAddress()}`)]);
await city.startCity();
const clients = await Promise.all(["ada", "bob", "eve", "kim"].map(async (account) => {
  const client = new Client({ gateways: city.gateways, token: await city.createToken(account) });
  await client.ready;
  return client;
}));
const getAccessOptions = (replicas, role) => ["--replicas", replicas, "--credentials", `${city.directory}/credentials/${role}`];
const fetchStatus = () => waitUntil("a leader answers", async () => {
  const { exitCode, stdout } = await runCommand("status", city.directory, "--json");
  return exitCode === 0 && JSON.parse(stdout);
});
const oldReplica = (await fetchStatus()).replicas[0].address;
const newReplicas = [0, 1, 2].map(allocateAddress);
// Process ids are below 2 ** 22, so no other script has these hosts.
const newGateways = [64, 128].map((offset) => `ws://${allocateAddress().replace(/(?<=^127\.)\d+/, (octet) => Number(octet) + offset)}`);

for (const [index, address] of newReplicas.entries()) {
  city.commandLines.set(`replica-${index}`,
    ["log", "--address", address, "--data-directory", `${city.directory}/host-${index}`, ...getAccessOptions([oldReplica, ...newReplicas], "replica")]);
  city.commandLines.set(`node-${index}`, ["simulate", ...getAccessOptions(newReplicas, "simulation")]);
  city.startProcesses([`replica-${index}`, `node-${index}`]);
  await waitUntil(`${address} is a voter`, async () =>
    (await fetchStatus()).replicas.filter((replica) => replica.is_voter && replica.is_verified).length === index + 2);
}
for (const [index, address] of newGateways.entries()) {
  city.commandLines.set(`gateway-${index}`, ["gateway", "--listen", address, "--advertise", address, ...getAccessOptions(newReplicas, "gateway")]);
  city.startProcesses(`gateway-${index}`);
}
const usesNewGateway = (client) => newGateways.includes(client.standbyGateway) || newGateways.includes(client.activeGateway);
expectEqual("every client has a connection to a new gateway", await pollCondition(() => clients.every(usesNewGateway), 60_000), true);

const file = `${city.directory}/cluster.toml`;
fs.writeFileSync(file, fs.readFileSync(file, "utf8").replace(new RegExp(`["']${oldReplica}["']`), newReplicas.map((address) => `"${address}"`).join(", ")));
await requireCommand("remove-replica", oldReplica, city.directory);
const payments = [];
const timer = setInterval(() => payments.push(...clients.map((client, index) =>
  awaitResultCode(client.actions.remotePay(clients[(index + 1) % clients.length].self.id, 1)))), 100);
await city.stopProcesses("up", "SIGTERM");
const paymentCount = payments.length;
await waitUntil("further payments are sent", () => payments.length > paymentCount);
clearInterval(timer);

expectEqual("the results", [...new Set(await Promise.all(payments))], ["ok"]);
expectEqual("every client has two new gateways", await pollCondition(() =>
  clients.every((client) => newGateways.includes(client.standbyGateway) && newGateways.includes(client.activeGateway)), 60_000), true);
