// `apply` ends while district 1 is paused. That district runs the edit when it returns, without another apply. --control omits the pause.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, expectEqual, pollCondition, runCommand, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2 });
const ada = await cluster.connectClient("ada");
if (!IS_CONTROL) cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
cluster.writeFiles({ "scripts/edit.lua": 'nimbara.define_action("get_new_number", function() return 2 end)' });
const { exitCode } = await runCommand("apply", cluster.directory, "--timeout", IS_CONTROL ? 30 : 2);
assert.equal(exitCode, IS_CONTROL ? 0 : 1);
assert.ok(await pollCondition(async () => (await ada.actions.call("get_new_number")).isOk, 20_000), "shard 0 has not saved the edit");
if (!IS_CONTROL) cluster.sendSignal(cluster.listReplicaNames(1), "SIGCONT");
await teleportPlayer(ada, 1800, 1000);
expectEqual("whether district 1 runs the edit", await pollCondition(async () => (await ada.actions.call("get_new_number")).isOk, 20_000), true);
