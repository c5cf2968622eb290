// A webhook's receiver is down, and the operator restores a backup that has no history. The receiver never gets the waiting entry, and no
// request has has_gap. In --control the backup has the history.
import fs from "node:fs";
import { IS_CONTROL, expectEqual, requireCommand, requireOk, waitUntil } from "../../harness/index.js";
import { restoreInPlace } from "../../harness/recovery.js";
import { startWebhookCluster } from "../../harness/webhooks.js";

let isReceiverDown = false;
const texts = [];
const { cluster, requests } = await startWebhookCluster('secret_file = "secret"', ({ body }, response) => {
  if (isReceiverDown) response.statusCode = 500;
  else texts.push(...(body.has_gap ? ["gap"] : []), ...body.events.map(({ payload }) => payload.text));
  response.end();
});
const ada = await cluster.connectClient("ada");
await requireOk(ada.actions.chat("first"));
await waitUntil("the webhook has the first chat", () => texts.includes("first"));
isReceiverDown = true;
await requireOk(ada.actions.chat("waiting"));
await waitUntil("a request has failed", () => JSON.stringify(requests).includes("waiting"));
const configurationFile = `${cluster.directory}/cluster.toml`;
const webhookTable = fs.readFileSync(configurationFile, "utf8").match(/^\[\[webhooks\]\][^]*/m)[0];
const backupFile = `${cluster.directory}/city.backup`;
await cluster.stopProcesses("console", "SIGTERM");
if (!IS_CONTROL) fs.rmSync(`${cluster.directory}/history`, { recursive: true });
await requireCommand("backup", cluster.directory, "-o", backupFile);
await restoreInPlace(cluster, backupFile);
await cluster.waitForConsole();
await cluster.restartConsole(() => fs.appendFileSync(configurationFile, webhookTable));
isReceiverDown = false;
await requireOk((await cluster.connectClient("bob")).actions.chat("last"));
await waitUntil("the webhook has the last chat", () => texts.includes("last"));
expectEqual("whether the webhook has the waiting chat or a gap", texts.includes("waiting") || texts.includes("gap"), true);
