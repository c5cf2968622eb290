// A restored city loses console/. The operator later revokes a member that the new database has from the log.
// `restore --at` a time before the loss has that member. In --control the city is not a restored one.
import fs from "node:fs";
import { waitForFullFile } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, expectEqual, requireCommand, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const processNames = [...cluster.commandLines.keys()];
const outputDirectory = `${cluster.directory}-backups`;
process.on("exit", () => fs.rmSync(outputDirectory, { recursive: true, force: true, maxRetries: 20 }));
if (!IS_CONTROL) {
  await requireCommand("backup", cluster.directory, "-o", `${outputDirectory}/first.backup`);
  await cluster.stopProcesses(processNames);
  fs.rmSync(cluster.directory, { recursive: true });
  await requireCommand("restore", `${outputDirectory}/first.backup`, cluster.directory, "--replicas", cluster.replicas, "--gateways", cluster.gateways);
  cluster.startProcesses(processNames);
  await cluster.waitForConsole();
}
await requireCommand("staff", "add", "samuel", cluster.directory, "--role", "administrator");
cluster.commandLines.set("backup", ["backup", cluster.directory, "-o", `${outputDirectory}/files`, "--continuous", "--interval", "0.5s"]);
cluster.startProcesses("backup");
await waitForFullFile(cluster);
await sleep(1000);
const restoreTime = new Date().toISOString();
await sleep(2000);
await cluster.stopProcesses("console");
fs.rmSync(`${cluster.directory}/console`, { recursive: true });
cluster.startProcesses("console");
await cluster.waitForConsole();
await waitUntil("the console is the primary", async () => (await cluster.requireApi("status")).console.role === "primary");
await requireCommand("staff", "revoke", "samuel", cluster.directory);
await sleep(2000);
await cluster.stopProcesses("backup", "SIGTERM");
const output = await requireCommand("restore", `${outputDirectory}/files`, `${outputDirectory}/restored`, "--at", restoreTime);
expectEqual("whether the restored city has the revoked member", output.includes("reissue samuel"), false);
