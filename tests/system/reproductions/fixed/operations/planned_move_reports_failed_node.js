// After the steps of "Moving from one machine to several" in deployment.md, the console reports each node of the stopped `up` as
// failed, although the city is healthy and nothing has crashed. --control drains that node first, which the manual does not mention.
import fs from "node:fs";
import { COMMON_SCRIPT, Cluster, IS_CONTROL, allocateAddress, callAction, expectEqual, makeWorldFile, requireCommand, sleep, waitUntil } from "../../harness/index.js";

const city = new Cluster();
const [oldReplica, newReplica, oldGateway, newGateway] = [allocateAddress(), allocateAddress(), `ws://${allocateAddress()}`, `ws://${allocateAddress()}`];
city.consoleAddress = allocateAddress();
city.writeFiles({ "world.toml": makeWorldFile(), "scripts/common.lua": COMMON_SCRIPT });
await requireCommand("init", city.directory, "--replicas", oldReplica, "--gateways", oldGateway, "--simulation-node-count", 1);
function startProcess(name, ...commandLine) {
  city.commandLines.set(name, commandLine);
  city.startProcesses(name);
}
startProcess("up", "up", city.directory);
await waitUntil("up has started", () => city.readLog("up").includes("Press Ctrl-C"));
city.gateways = [oldGateway, newGateway];
const client = await city.connectClient("ada");

startProcess("replica", "log", "--address", newReplica, "--data-directory", `${city.directory}/data/new`, "--replicas", [oldReplica, newReplica],
  "--credentials", `${city.directory}/credentials/replica`);
await city.waitForVoters(0, 2);
startProcess("node", "simulate", "--name", "new-node", "--join", await requireCommand("join-token", "nodes", city.directory));
startProcess("gateway", "gateway", "--listen", newGateway, "--advertise", newGateway, "--join", await requireCommand("join-token", "gateways", city.directory, "--gateway"));
await waitUntil("both nodes have joined", async () => (await city.fetchStatus()).nodes.length === 2);
const file = `${city.directory}/cluster.toml`;
fs.writeFileSync(file, fs.readFileSync(file, "utf8").replace(oldReplica, newReplica).replace(oldGateway, newGateway));
await requireCommand("remove-replica", oldReplica, city.directory);
if (IS_CONTROL) await requireCommand("drain", "simulation-0", city.directory);
await sleep(3000);
await city.stopProcesses("up", "SIGTERM");
startProcess("console", "console", city.directory, "--listen", city.consoleAddress);
await city.waitForConsole();
await callAction(client, "ping");
await sleep(20_000);
expectEqual("the console's problems", (await city.requireApi("status")).problems, []);
