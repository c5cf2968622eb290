// A webhook that is configured at the console's first start, or while history/ is rebuilt, gets every earlier entry of the log
// instead of "the entries from then on". --control runs the console once before it adds the webhook.
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import { json } from "node:stream/consumers";
import { Cluster, IS_CONTROL, expectEqual, requireOk, sleep, waitUntil } from "../../harness/index.js";

const texts = [];
const server = http.createServer(async (request, response) => {
  texts.push(...(await json(request)).events.map(({ payload }) => payload.text));
  response.end();
});
await once(server.listen(0, "127.0.0.1"), "listening");
const cluster = await Cluster.start();
cluster.commandLines.set("console", ["console", cluster.directory, "--listen", cluster.consoleAddress]);
cluster.environments.set("console", { no_proxy: "*" });
const ada = await cluster.connectClient("ada");
await requireOk(ada.actions.chat("before the webhook"));
await sleep(2000);
if (IS_CONTROL) {
  cluster.startProcesses("console");
  await cluster.waitForConsole();
  await cluster.waitForEntry("ada", ({ name }) => name === "chat");
  await cluster.stopProcesses("console", "SIGTERM");
}

cluster.writeFiles({ secret: "a secret of the test" });
fs.appendFileSync(`${cluster.directory}/cluster.toml`,
  `[[webhooks]]\nname = "mock"\nevents = ["chat"]\nsecret_file = "secret"\nurl = "http://127.0.0.1:${server.address().port}/"\n`);
cluster.startProcesses("console");
await cluster.waitForConsole();
await requireOk(ada.actions.chat("after the webhook"));
await waitUntil("the webhook has the later chat", () => texts.includes("after the webhook"));
expectEqual("the texts that the webhook has received", texts, ["after the webhook"]);
