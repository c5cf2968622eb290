// The console's disk is lost. The new console is restarted once before it has reached a replica, as after a wrong firewall rule. It
// rebuilds the whole history, but its webhook never gets the chat of the downtime, and no request has has_gap. --control omits the restart.
import fs from "node:fs";
import { IS_CONTROL, expectEqual, requireOk, waitUntil } from "../../harness/index.js";
import { startWebhookCluster } from "../../harness/webhooks.js";

const { cluster, requests } = await startWebhookCluster('secret_file = "secret"', (request, response) => response.end());
const listTexts = () => requests.flatMap(({ body }) => body.events.map(({ payload }) => payload.text));
const ada = await cluster.connectClient("ada");
await requireOk(ada.actions.chat("first"));
await waitUntil("the webhook has the first chat", () => listTexts().includes("first"));
await cluster.stopProcesses("console");
for (const name of ["history", "console", "webhook_starts.json", "console.log"]) fs.rmSync(`${cluster.directory}/${name}`, { recursive: true });
await requireOk(ada.actions.chat("during the downtime"));
cluster.sendSignal(cluster.listReplicaNames(0), "SIGSTOP");
cluster.startProcesses("console");
await waitUntil("the console listens", () => cluster.readLog("console").includes("serving the console"));
if (!IS_CONTROL) await cluster.stopProcesses("console", "SIGTERM");
cluster.sendSignal(cluster.listReplicaNames(0), "SIGCONT");
if (!IS_CONTROL) cluster.startProcesses("console");
await cluster.waitForConsole();
await requireOk(ada.actions.chat("last"));
await waitUntil("the webhook has the last chat", () => listTexts().includes("last"));
expectEqual("whether the webhook has the chat of the downtime or a gap",
  listTexts().includes("during the downtime") || requests.some(({ body }) => body.has_gap), true);
