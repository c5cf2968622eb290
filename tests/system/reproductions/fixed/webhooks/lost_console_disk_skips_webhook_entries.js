// The console's disk is lost, and it starts again from cluster.toml and the credentials. It rebuilds the whole history from the log, but its
// webhook never gets the chat of the downtime, and no request has has_gap. --control keeps webhook_starts.json.
import fs from "node:fs";
import { IS_CONTROL, expectEqual, requireOk, waitUntil } from "../../harness/index.js";
import { startWebhookCluster } from "../../harness/webhooks.js";

const { cluster, requests } = await startWebhookCluster('secret_file = "secret"', (request, response) => response.end());
const listTexts = () => requests.flatMap(({ body }) => body.events.map(({ payload }) => payload.text));
const ada = await cluster.connectClient("ada");
await requireOk(ada.actions.chat("first"));
await waitUntil("the webhook has the first chat", () => listTexts().includes("first"));
await cluster.stopProcesses("console");
for (const name of ["history", "console", ...(IS_CONTROL ? [] : ["webhook_starts.json"])]) fs.rmSync(`${cluster.directory}/${name}`, { recursive: true, force: true });
await requireOk(ada.actions.chat("during the downtime"));
cluster.startProcesses("console");
await cluster.waitForConsole();
await requireOk(ada.actions.chat("last"));
await waitUntil("the webhook has the last chat", () => listTexts().includes("last"));
expectEqual("whether the webhook has the chat of the downtime or a gap",
  listTexts().includes("during the downtime") || requests.some(({ body }) => body.has_gap), true);
