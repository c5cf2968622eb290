// A privileged player's staff command for a player in a stopped district delays its next command, for a player in a
// healthy district. --control omits the first command.
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true });
const [ada, bob] = await cluster.connectClients("ada", "bob");
const moderator = await cluster.connectClient("sam", { claims: { privileged: true } });
await teleportPlayer(bob, 1900, 1900);
await cluster.waitUntilConsoleShowsShard("bob", 1);
await cluster.stopProcesses(cluster.listReplicaNames(1));

const sendRevive = (player) => moderator.sendAction({
  target: player.self.id, type: { case: "staff", value: { staffName: "sam", reason: "Outage", type: { case: "revive", value: {} } } },
});
if (!IS_CONTROL) awaitResultCode(sendRevive(bob));
expectEqual("the result of the command in district 0, within 10 s", await awaitResultCode(sendRevive(ada), 10_000), "ok");
