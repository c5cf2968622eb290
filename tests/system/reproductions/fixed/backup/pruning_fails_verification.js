// verify-backup exits with 1 for an intact continuous backup if --keep removes an obsolete file while it runs.
// --control keeps every file.
import { Cluster, IS_CONTROL, expectEqual, runCommand } from "../../harness/index.js";
import { defineContinuousBackup, startBackup } from "../../harness/backup.js";

const cluster = await Cluster.start();
const backupDirectory = defineContinuousBackup(cluster, "--full-interval", "0.1s", "--keep", IS_CONTROL ? "1h" : "3s");
await startBackup(cluster);
const deadline = performance.now() + (IS_CONTROL ? 15_000 : 45_000);
while (performance.now() < deadline) {
  const { exitCode, stderr } = await runCommand("verify-backup", backupDirectory);
  expectEqual("the result of verify-backup", { exitCode, stderr }, { exitCode: 0, stderr: "" });
}
