// The URL that Discord's settings page and docs/operations/webhooks.md give has no API version, so Discord
// answers it as version 6, whose Retry-After is in milliseconds. The console reads seconds, so one rate limit of 1.5 s
// stops the webhook for 25 minutes.
// --control omits the unversioned URL: the path has /api/v10, for which the mock answers in seconds.
import { IS_CONTROL, expectEqual, sleep, waitUntil } from "../../harness/index.js";
import { sendJson, startDiscordCluster } from "../../harness/discord_mock.js";

const RATE_LIMIT_MS = 1500;
const acceptedContents = [];
let requestCount = 0;
const cluster = await startDiscordCluster(`/api${IS_CONTROL ? "/v10" : ""}/webhooks/123/token`, ({ url, body }, response) => {
  if (++requestCount > 1) {
    acceptedContents.push(body.content);
    return sendJson(response, 200, { id: "1" });
  }
  const apiVersion = Number(/^\/api\/v(\d+)\//.exec(url)?.[1] ?? 6);
  const retryAfter = apiVersion >= 8 ? RATE_LIMIT_MS / 1000 : RATE_LIMIT_MS;
  sendJson(response, 429, { message: "You are being rate limited.", retry_after: retryAfter, global: false },
    { "Retry-After": Math.ceil(retryAfter), "X-RateLimit-Reset-After": RATE_LIMIT_MS / 1000 });
});
const client = await cluster.connectClient("ada");
await client.actions.chat("first message");
await waitUntil("the mock has refused a request", () => requestCount > 0);
for (let count = 0; count < 200 && acceptedContents.length === 0; ++count) await sleep(100);
console.log(cluster.readLog("console").split("\n").filter((line) => line.includes("webhook")).join("\n"));
expectEqual("whether the entry was posted within 20 s of a rate limit of 1.5 s", acceptedContents.join().includes("first message"), true);
