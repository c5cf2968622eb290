// A restore undoes a player's last action, and a later one has no result. The game logs in again with `backlog`, as the guides say.
// The login ends as protocol_error, "the gateway sent a malformed message", and so does each further one with that client's
// exportActions(). No other session has acted. --control takes the backup after the last confirmed action.
import fs from "node:fs";
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand } from "../../harness/index.js";
import { restoreCluster } from "../../harness/backup.js";

const cluster = await Cluster.start({ hasConsole: true });
const backupFile = `${cluster.directory}.backup`;
process.on("exit", () => fs.rmSync(backupFile, { force: true }));
let client = await cluster.connectClient("ada");
if (IS_CONTROL) await callAction(client, "ping");
await requireCommand("backup", cluster.directory, "-o", backupFile);
if (!IS_CONTROL) await callAction(client, "ping");
await cluster.stopAllProcesses();
client.actions.call("ping");
await restoreCluster(cluster, backupFile);
await client.ended;

const outcomes = [];
while (outcomes.length < 3 && !outcomes.includes("logged_in")) {
  client = cluster.startClient("ada", { backlog: client.exportActions(), loginTimeoutMs: 120_000 });
  outcomes.push(await client.ready.then(() => "logged_in", ({ message }) => message));
}
expectEqual(`the outcome of login ${outcomes.length} with the backlog`, outcomes.at(-1), "logged_in");
