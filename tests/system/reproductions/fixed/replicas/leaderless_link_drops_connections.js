// After 3 s without a leader, gateways and nodes close their working connections to the replicas. If new dials fail, as
// during a DNS outage, they never reach the next leader. --control lets new dials succeed.
import { once } from "node:events";
import net from "node:net";
import { Cluster, IS_CONTROL, allocateAddress, awaitResultCode, callAction, expectEqual, pollCondition, waitUntil } from "../../harness/index.js";

const parseAddress = (address) => ({ host: address.split(":")[0], port: Number(address.split(":")[1]), noDelay: true });
const servers = [];
const establishedSockets = new Set();
const cluster = await Cluster.start({ async configureProcesses({ replicas, commandLines }) {
  for (const address of replicas) {
    const proxyAddress = allocateAddress();
    servers.push(net.createServer({ noDelay: true }, (accepted) => {
      const dialled = net.connect(parseAddress(address));
      dialled.once("data", () => establishedSockets.add(dialled)).on("close", () => establishedSockets.delete(dialled));
      for (const [source, destination] of [[accepted, dialled], [dialled, accepted]]) source.on("error", () => destination.destroy()).pipe(destination);
    }));
    await once(servers.at(-1).listen(parseAddress(proxyAddress)), "listening");
    commandLines.get("gateway-0").push("--dial-override", address, proxyAddress);
  }
} });
const client = await cluster.connectClient("ada");
await callAction(client, "ping");
await cluster.waitForVoters(0, 3);
await waitUntil("the gateway is connected to every replica", () => establishedSockets.size >= 3);
if (!IS_CONTROL) for (const server of servers) server.close(); // The established connections stay open.

const leaderName = await cluster.findLeaderName();
const followerNames = cluster.listReplicaNames(0).filter((name) => name !== leaderName);
cluster.sendSignal(followerNames, "SIGSTOP");
await pollCondition(() => establishedSockets.size === 0, 10_000);
cluster.sendSignal(followerNames, "SIGCONT");
await cluster.waitForVoters(0, 3);
expectEqual("the result of an action after the election", await awaitResultCode(client.actions.call("ping"), 15_000), "ok");
