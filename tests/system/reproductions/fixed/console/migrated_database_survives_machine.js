// The members and the staff log of an earlier release must reach the log, also if a console without a database has started first.
// Variants: --first-schema --after-empty-console
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { fileURLToPath } from "node:url";
import { Cluster, expectEqual, hasOption, requireCommand, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start();
const fixture = new URL(`../../../compatibility/fixtures/${hasOption("--first-schema") ? "0.2.0" : "0.3.0"}-console.tar.gz`, import.meta.url);
const waitForPrimary = () => waitUntil("the console is the primary", async () =>
  (await cluster.callApi("status").catch(() => ({}))).body?.console?.role === "primary");
async function replaceConsole(hasFormerDatabase) {
  if (cluster.isRunning("console")) await cluster.stopProcesses("console");
  for (const name of ["console", "history"]) fs.rmSync(`${cluster.directory}/${name}`, { recursive: true, force: true });
  if (hasFormerDatabase) execFileSync("tar", ["-xzf", fileURLToPath(fixture), "-C", cluster.directory]);
  cluster.startProcesses("console");
}
const readState = async () => [await requireCommand("staff", "members", cluster.directory), (await cluster.requireApi("log")).operations];
cluster.commandLines.set("console", ["console", cluster.directory, "--listen", cluster.consoleAddress]);
if (hasOption("--after-empty-console")) {
  await replaceConsole(false);
  await waitForPrimary();
}

await replaceConsole(true);
await waitForPrimary();
const [members, operations] = await readState();
expectEqual("whether the former rows remain", [/^integration /m.test(members), operations.some(({ command }) => command === "invoke")], [true, true]);
await replaceConsole(false);
await waitForPrimary();
expectEqual("the members and the staff log of a new disk", await readState(), [members, operations]);

// The log now has members, so a further former database must neither replace them nor lose its own.
await replaceConsole(true);
await waitUntil("the console exits", () => !cluster.isRunning("console"));
expectEqual("whether the error names the cause", cluster.readLog("console").includes("is from an earlier release"), true);
