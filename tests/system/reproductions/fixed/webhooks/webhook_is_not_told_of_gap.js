// The log trims a notice while the console is down. The webhook continues after that gap, and no request has has_gap. --control keeps the
// entries in the log.
import { randomBytes } from "node:crypto";
import { IS_CONTROL, callAction, expectEqual, waitUntil } from "../../harness/index.js";
import { startWebhookCluster } from "../../harness/webhooks.js";

const { cluster, requests } = await startWebhookCluster('secret_file = "secret"', (request, response) => response.end(),
  'nimbara.define_action("announce", function(_, text) nimbara.emit_event("notice", text) end)');
const replicas = cluster.listReplicaNames(0);
const listTexts = () => [...new Set(requests.flatMap(({ body }) => [...(body.has_gap ? ["gap"] : []), ...body.events.map(({ payload }) => payload)]))];
async function restartReplicas() {
  await cluster.stopProcesses(replicas, "SIGTERM");
  cluster.startProcesses(replicas);
}
const client = await cluster.connectClient("ada");
await callAction(client, "announce", "first");
await waitUntil("the webhook has the first notice", () => listTexts().includes("first"));
await cluster.restartConsole(async () => {
  const options = ["--checkpoint-interval", 16_384, "--segment-size", 8192, "--retained-log-size", 16_384, "--reader-log-size", 200_000];
  for (const name of IS_CONTROL ? [] : replicas) cluster.commandLines.get(name).push(...options);
  await restartReplicas();
  await callAction(client, "announce", "trimmed");
  for (let count = 0; count < 100; ++count) await callAction(client, "ping", randomBytes(4000).toString("hex"));
  await restartReplicas(); // A replica also keeps recent entries in memory.
});
await callAction(client, "announce", "last");
await waitUntil("the webhook has the last notice", () => listTexts().includes("last"));
expectEqual("what the webhook has learned", listTexts(), ["first", IS_CONTROL ? "trimmed" : "gap", "last"]);
