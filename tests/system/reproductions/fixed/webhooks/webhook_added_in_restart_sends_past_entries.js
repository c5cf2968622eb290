// The operator stops the whole city, adds a webhook, and starts everything. The first reply of a replica has the index of its checkpoint,
// as no leader exists yet. That index becomes the webhook's start, so it gets the chat from before it was configured: at once if the
// console is new, and after a rebuild of history/ with --rebuilt. In --control the console starts after the election.
// Variants: --rebuilt
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import { json } from "node:stream/consumers";
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, requireOk, sleep, waitUntil } from "../../harness/index.js";

const texts = new Set();
const server = http.createServer(async (request, response) => {
  for (const { payload } of (await json(request)).events) texts.add(payload.text);
  response.end();
});
await once(server.listen(0, "127.0.0.1"), "listening");
const cluster = await Cluster.start({ hasConsole: hasOption("--rebuilt"), configureProcesses(city) {
  for (const name of city.listReplicaNames(0)) city.commandLines.get(name).push("--checkpoint-interval", 200_000);
} });
const ada = await cluster.connectClient("ada");
// Like those of any city in use, the replicas have a checkpoint.
for (let count = 0; count < 35; ++count) await callAction(ada, "ping", randomBytes(4000).toString("hex"));
await sleep(2000);
await requireOk(ada.actions.chat("before the webhook"));
await sleep(2000);
const replicas = cluster.listReplicaNames(0);
await cluster.stopProcesses([...replicas, ...(hasOption("--rebuilt") ? ["console"] : [])], "SIGTERM");
await cluster.stopAllProcesses();
cluster.writeFiles({ secret: "a secret of the test" });
fs.appendFileSync(`${cluster.directory}/cluster.toml`,
  `[[webhooks]]\nname = "mock"\nevents = ["chat"]\nsecret_file = "secret"\nurl = "http://127.0.0.1:${server.address().port}/"\n`);
cluster.commandLines.set("console", ["console", cluster.directory, "--listen", cluster.consoleAddress]);
cluster.environments.set("console", { no_proxy: "*" });
// One replica starts before the others, as on machines that boot at different speeds.
cluster.startProcesses([replicas[0], "node-0", "gateway-0", ...(IS_CONTROL ? [] : ["console"])]);
await sleep(3000);
cluster.startProcesses(replicas.slice(1));
await requireOk(ada.actions.chat("after the restart"));
if (IS_CONTROL) cluster.startProcesses("console");
await cluster.waitForConsole();
if (hasOption("--rebuilt")) await cluster.restartConsole(() => fs.rmSync(`${cluster.directory}/history`, { recursive: true }));
await requireOk(ada.actions.chat("last"));
await waitUntil("the webhook has the last chat", () => texts.has("last"));
console.log(fs.readFileSync(`${cluster.directory}/webhook_starts.json`, "utf8"), texts);
expectEqual("whether the webhook has received the earlier chat", texts.has("before the webhook"), false);
