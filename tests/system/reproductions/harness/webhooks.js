// A city whose console posts the events "chat" and "notice" to a mock receiver on loopback.
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import { json } from "node:stream/consumers";
import { waitUntil } from "../../../audit/support.js";
import { Cluster } from "./cluster.js";
import { expectEqual } from "./expectations.js";

// `fields` are added to the webhook's table. Each request is appended to the returned `requests` as
// { url, body, time }, and then passed to `handleRequest(request, response)`.
export async function startWebhookCluster(fields, handleRequest, script) {
  const requests = [];
  const server = http.createServer(async (request, response) => {
    requests.push({ url: request.url, body: await json(request), time: Date.now() });
    handleRequest(requests.at(-1), response);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const cluster = await Cluster.start({ script });
  cluster.writeFiles({ secret: "a secret of the test" });
  fs.appendFileSync(`${cluster.directory}/cluster.toml`, `[[webhooks]]\nname = "mock"\nevents = ["chat", "notice"]
url = "http://127.0.0.1:${server.address().port}/hooks/token?thread_id=1"\n${fields}\n`);
  cluster.commandLines.set("console", ["console", cluster.directory, "--listen", cluster.consoleAddress]);
  cluster.environments.set("console", { no_proxy: "*" });
  cluster.startProcesses("console");
  await waitUntil("the console listens or exits", () => !cluster.isRunning("console") || cluster.readLog("console").includes("serving the console"));
  expectEqual(`whether the console accepts the webhook (${cluster.readLog("console").trim()})`, cluster.isRunning("console"), true);
  return { cluster, requests };
}
