// A continuous backup has missed the records that a forced recovery loses, so it ends with the fenced shard. A plain restore
// of it is exact. With --shard-count it is refused as "no consistent cut", with the advice to use --from-replicas, which
// loses the player. --control omits --shard-count.
import { awaitPresentBackup, defineContinuousBackup, startBackup } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, expectEqual, runCommand, sleep, teleportPlayer } from "../../harness/index.js";
import { forceRecovery } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2 });
const backupDirectory = defineContinuousBackup(cluster);
await startBackup(cluster);
const client = await cluster.connectClient("ada");
await awaitPresentBackup(backupDirectory);
cluster.sendSignal("backup", "SIGSTOP");
await forceRecovery(cluster, 1, false, () => teleportPlayer(client, 1500, 500));
client.abortSession();
cluster.sendSignal("backup", "SIGCONT");
await sleep(8000); // The backup reads the recovered log in this time.
await cluster.stopAllProcesses();
const { exitCode, stderr } = await runCommand("restore", backupDirectory, `${cluster.directory}/restored`, ...(IS_CONTROL ? [] : ["--shard-count", 1]));
expectEqual("the outcome of the restore", exitCode === 0 ? "restored" : stderr.trim().split("\n").at(-1), "restored");
