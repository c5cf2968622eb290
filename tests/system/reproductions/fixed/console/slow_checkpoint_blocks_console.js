// The console writes a shard's checkpoint after each leader change, and all of them in an erasure (--erase), while it holds the lock of its
// state. It answers nothing meanwhile, which takes 8 s per GiB. A hung sync stands for that size. --control omits the hang.
// Variants: --erase
import { hasStalledCall, prepareSyncStalls, startStall } from "../../harness/disk_faults.js";
import { Cluster, IS_CONTROL, expectEqual, hasOption, pollCondition, requireOk, sleep, waitUntil } from "../../harness/index.js";
import fs from "node:fs";

const cluster = await Cluster.start({ hasConsole: true, configureProcesses: (city) => prepareSyncStalls(city, ["console"], "history/shard-") });
const [ada, erased] = await cluster.connectClients("ada", "erased");
await erased.logout();
await cluster.waitForHistory(ada);
if (!IS_CONTROL) startStall(cluster, "console");
if (hasOption("--erase")) {
  cluster.callApi("erase", { account: "erased" }).catch(() => {});
} else {
  const leaderName = await cluster.findLeaderName(0);
  await cluster.stopProcesses(leaderName, "SIGTERM");
  cluster.startProcesses(leaderName);
}
if (!IS_CONTROL) await waitUntil("a checkpoint hangs", () => hasStalledCall(cluster, "console"));
await requireOk(ada.actions.chat("during the checkpoint"));
const fetchBody = (path) => Promise.race([cluster.callApi(path).then(({ body }) => body, () => ({})), sleep(5000).then(() => ({}))]);
const hasChat = async () => (await fetchBody("history?object=ada")).entries?.some(({ name }) => name === "chat");
expectEqual("whether the console serves a later entry", await pollCondition(hasChat, 15_000), true);
if (hasOption("--erase")) {
  const isComplete = async () => (await cluster.requireApi("log?command=erased")).operations.length > 0;
  if (!IS_CONTROL) expectEqual("whether the erasure is complete before its checkpoint", await isComplete(), false);
  fs.rmSync(`${cluster.directory}/console.stall`, { force: true });
  await waitUntil("the erasure is complete", isComplete);
}
