// A gateway keeps its connection to a replaced replica's process, so it never finds the replacement once that leads.
// --control kills the replaced process.
import net from "node:net";
import { Cluster, IS_CONTROL, allocateAddress, awaitResultCode, expectEqual, sleep } from "../../harness/index.js";

// The address of replica-2 forwards new connections to listenAddress, as a host name does.
let listenAddress = allocateAddress();
const parseAddress = (address) => ({ host: address.split(":")[0], port: Number(address.split(":")[1]), noDelay: true });
const cluster = await Cluster.start({ gatewayCount: 2, configureProcesses(cluster) {
  cluster.commandLines.get("replica-2").push("--listen", listenAddress);
  net.createServer({ noDelay: true }, (accepted) => {
    const dialled = net.connect(parseAddress(listenAddress));
    for (const [source, destination] of [[accepted, dialled], [dialled, accepted]]) source.on("error", () => destination.destroy()).pipe(destination);
  }).listen(parseAddress(cluster.replicas[2]));
} });
const client = await cluster.connectClient("alice", { gateways: [cluster.gateways[0]] });
await cluster.waitForVoters(0, 3);
if (IS_CONTROL) await cluster.stopProcesses("replica-2");
else cluster.sendSignal("replica-2", "SIGSTOP");
listenAddress = allocateAddress();
cluster.defineReplica("replacement", cluster.replicas[2], 0);
cluster.commandLines.get("replacement").push("--listen", listenAddress);
cluster.startProcesses("replacement");
await sleep(2000);
await cluster.waitForVoters(0, 3);
if (!IS_CONTROL) cluster.sendSignal("replica-2", "SIGCONT");

// Planned restarts of the node, the other gateway, and each leader until the replacement leads.
await cluster.stopProcesses(["node-0", "gateway-1"]);
cluster.startProcesses(["node-0", "gateway-1"]);
await sleep(3000);
for (let leaderName; (leaderName = await cluster.findLeaderName()) !== "replica-2";) {
  await cluster.stopProcesses(leaderName, "SIGTERM");
  cluster.startProcesses(leaderName);
  await cluster.waitForVoters(0, 3);
}
expectEqual("the result of an action through gateway-0", await awaitResultCode(client.actions.chat("text"), 25_000), "ok");
