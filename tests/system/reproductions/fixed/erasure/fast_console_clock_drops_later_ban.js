// The console's clock is an hour ahead during an erasure. The account registers again and is banned, but a restore to
// an earlier time drops that ban without a message. --control keeps the console's clock right.
import { Cluster, IS_CONTROL, expectEqual, waitUntil } from "../../harness/index.js";
import { awaitPresentBackup, restoreCluster, startContinuousBackup, waitForFullFile } from "../../harness/backup.js";
import { requireClockLibrary } from "../../harness/clock_library.js";
import { preloadClockLibrary, setClockOffset } from "../../harness/wall_clock.js";

requireClockLibrary();
const cluster = await Cluster.start({
  hasConsole: true,
  configureProcesses: (cluster) => {
    preloadClockLibrary(cluster);
    cluster.environments = new Map([["console", cluster.environments.get("console")]]);
  },
});
const backupDirectory = startContinuousBackup(cluster);
await waitForFullFile(cluster);
await (await cluster.connectClient("ada")).logout();
const time = await awaitPresentBackup(backupDirectory);

if (!IS_CONTROL) setClockOffset(cluster, 3_600_000);
await cluster.callApi("erase", { account: "ada" });
await waitUntil("the erasure is complete", async () => (await cluster.requireApi("log?command=erased")).operations.length > 0);
setClockOffset(cluster, 0);
await cluster.connectClient("ada");
await cluster.requireApi("ban", { account: "ada", reason: "cheating" });
await awaitPresentBackup(backupDirectory);

cluster.environments.clear();
await restoreCluster(cluster, backupDirectory, "--at", time);
expectEqual("the login", await cluster.startClient("ada").ready.then(() => "accepted", ({ reason }) => reason), "banned");
