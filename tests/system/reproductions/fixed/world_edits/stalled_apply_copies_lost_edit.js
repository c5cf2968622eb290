// `apply` stalls after shard 0 has saved its edit, and a forced recovery loses that edit. After the verification of the cut,
// `apply` copied the edit to shard 1. The districts then ran different scripts, and no backup finished.
// In --control the survivor has every entry.
import { Cluster, IS_CONTROL, callAction, expectEqual, runCommand, teleportPlayer, waitUntil } from "../../harness/index.js";
import { forceRecovery } from "../../harness/recovery.js";

const makeScript = (editIndex) => `nimbara.define_action("get_edit_index", function() return ${editIndex} end)`;
const cluster = await Cluster.start({ shardCount: 2, script: makeScript(0) });
await forceRecovery(cluster, 0, IS_CONTROL, async () => {
  await cluster.stopProcesses(cluster.listReplicaNames(1));
  cluster.writeFiles({ "scripts/main.lua": makeScript(1) });
  cluster.commandLines.set("apply", ["apply", cluster.directory, "--timeout", 25]);
  cluster.startProcesses("apply");
  await waitUntil("shard 0 has saved the edit", () => cluster.readLog("apply").includes("Applied the world files"));
  cluster.sendSignal("apply", "SIGSTOP");
  await cluster.stopProcesses(cluster.listReplicaNames(0).filter((name) => cluster.isRunning(name)));
  cluster.startProcesses(cluster.listReplicaNames(1));
});
cluster.sendSignal("apply", "SIGCONT");
await waitUntil("apply has exited", () => !cluster.isRunning("apply"));

const clients = await cluster.connectClients("ada", "bob");
await teleportPlayer(clients[1], 1900, 50);
await cluster.waitForObjects(1);
const editIndexes = await Promise.all(clients.map((client) => callAction(client, "get_edit_index")));
expectEqual("the edit index of each district", editIndexes, IS_CONTROL ? [1, 1] : [0, 0]);
if (!IS_CONTROL) expectEqual("whether apply has failed", cluster.exitCodes.get("apply") !== 0, true);
expectEqual("the exit code of a backup", (await runCommand("backup", cluster.directory, "-o", `${cluster.directory}/city.backup`)).exitCode, 0);
