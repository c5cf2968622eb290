// A webhook that is added while the console is stopped gets the entries of that downtime, and those of the whole log once history/ is
// rebuilt. It must get only later ones, but all of them. In --control the only earlier entry is in the history already, which stays.
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import { json } from "node:stream/consumers";
import { Cluster, IS_CONTROL, expectEqual, requireOk, waitUntil } from "../../harness/index.js";

const texts = new Set();
const server = http.createServer(async (request, response) => {
  for (const { payload } of (await json(request)).events) texts.add(payload.text);
  response.end();
});
await once(server.listen(0, "127.0.0.1"), "listening");
const cluster = await Cluster.start({ hasConsole: true, configureProcesses: (city) => city.environments.set("console", { no_proxy: "*" }) });
const ada = await cluster.connectClient("ada");
await requireOk(ada.actions.chat("recorded"));
await cluster.waitForHistory(ada);
await cluster.restartConsole(async () => {
  if (!IS_CONTROL) await requireOk(ada.actions.chat("during the downtime"));
  cluster.writeFiles({ secret: "a secret of the test" });
  fs.appendFileSync(`${cluster.directory}/cluster.toml`,
    `[[webhooks]]\nname = "mock"\nevents = ["chat"]\nsecret_file = "secret"\nurl = "http://127.0.0.1:${server.address().port}/"\n`);
});
await requireOk(ada.actions.chat("after the start"));
await waitUntil("the webhook has the later chat", () => texts.has("after the start"));
await cluster.restartConsole(async () => {
  await requireOk(ada.actions.chat("before the rebuild"));
  if (!IS_CONTROL) fs.rmSync(`${cluster.directory}/history`, { recursive: true });
});
await requireOk(ada.actions.chat("last"));
await waitUntil("the webhook has the last chat", () => texts.has("last"));
expectEqual("the texts that the webhook has received", [...texts], ["after the start", "before the rebuild", "last"]);
