// A city whose console posts the event "chat" in the Discord format to a mock on loopback.
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import { json } from "node:stream/consumers";
import { Cluster } from "./index.js";

// `handleRequest(request, response)` gets { url, headers, body }. `path` is the path of the webhook's URL.
export async function startDiscordCluster(path, handleRequest) {
  const server = http.createServer(async (request, response) => handleRequest({ url: request.url, headers: request.headers, body: await json(request) }, response));
  await once(server.listen(0, "127.0.0.1"), "listening");
  return Cluster.start({
    hasConsole: true,
    configureProcesses(cluster) {
      fs.appendFileSync(`${cluster.directory}/cluster.toml`, `[[webhooks]]\nname = "staff-channel"\nformat = "discord"
events = ["chat"]\nurl = "http://127.0.0.1:${server.address().port}${path}"\n`);
      cluster.environments.set("console", { no_proxy: "*" });
    },
  });
}

export function sendJson(response, statusCode, body, headers = {}) {
  response.writeHead(statusCode, { "Content-Type": "application/json", ...headers }).end(JSON.stringify(body));
}
