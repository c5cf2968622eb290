// While shard 1 is down, no payment or ban from district 2 reaches a player in district 3 who once passed
// through district 1. In --control the player has never been there.
import { Cluster, IS_CONTROL, expectEqual, pollCondition, requireOk, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 4 });
const target = await cluster.connectClient("target");
const sender = await cluster.connectClient("sender", { claims: { privileged: true } });
if (!IS_CONTROL) await teleportPlayer(target, 300, 1700);
await teleportPlayer(target, 1800, 1003);
await teleportPlayer(sender, 1800, 997);
await sleep(1000);
await cluster.stopProcesses(cluster.listReplicaNames(1));
await sleep(3000);
await requireOk(sender.actions.remotePay(target.self.id, 100));
const isPaid = await pollCondition(() => target.privateState.balance === 600, 6000);
const ban = { case: "ban", value: { expiryWallTimeUs: BigInt(Date.now() + 3600e3) * 1000n } };
await requireOk(sender.sendAction({ target: target.self.id, type: { case: "staff", value: { staffName: "moderator", reason: "test", type: ban } } }));
const endReason = await Promise.race([target.ended.then(({ reason }) => reason), sleep(6000, "none")]);
expectEqual("the effect on the target", { isPaid, endReason }, { isPaid: true, endReason: "banned" });
