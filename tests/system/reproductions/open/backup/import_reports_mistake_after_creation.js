// A player logs in for the first time while an import runs that has its account in a late row. The command reports a mistake
// in the files, exactly as when it has created nothing, although it has created almost every row.
// --control logs in before the import.
import { Cluster, IS_CONTROL, expectAtMost, waitUntil } from "../../harness/index.js";

const ROW_COUNT = 30_000;
const cluster = await Cluster.start();
const rows = Array.from({ length: ROW_COUNT }, (_, index) => `character,user${index},10`);
cluster.writeFiles({ "import/characters.csv": `type,account,balance\n${rows.join("\n")}\n` });
const countObjects = async () => Number((await cluster.fetchStatus()).object_count ?? 0);
const logIn = () => cluster.connectClient(`user${ROW_COUNT - 1}`);

if (IS_CONTROL) await logIn();
cluster.commandLines.set("import", ["import", cluster.directory, `${cluster.directory}/import/characters.csv`]);
cluster.startProcesses("import");
if (!IS_CONTROL) {
  await waitUntil("the import has created a row", async () => (await countObjects()) > 0);
  cluster.sendSignal("import", "SIGSTOP");
  await logIn();
  cluster.sendSignal("import", "SIGCONT");
}
await waitUntil("the import has exited", () => !cluster.isRunning("import"));
const output = cluster.readLog("import");
console.log(output);
// An output that states the created rows would be right too.
const reportsOnlyMistake = output.includes("the import files have 1 mistake") && !/created/i.test(output);
expectAtMost("the number of rows that a refused import has created", reportsOnlyMistake ? (await countObjects()) - 1 : 0, 0);
