// A webhook retries before the receiver's Retry-After has passed, and logs no error text. With --date that header is an
// HTTP date. In --control the receiver accepts every request.
// Variants: --date
import { IS_CONTROL, expectAtMost, expectEqual, hasOption, waitUntil } from "../../harness/index.js";
import { startWebhookCluster } from "../../harness/webhooks.js";

let retryTime = 0;
const { cluster, requests } = await startWebhookCluster('secret_file = "secret"', (request, response) => {
  if (IS_CONTROL || requests.length > 2) return response.writeHead(204).end();
  if (requests.length === 2) return response.writeHead(404).end(`Cannot POST ${request.url}\n${"x".repeat(100_000)}`);
  retryTime = Date.now() + 4000;
  const value = hasOption("--date") ? new Date(retryTime + 1000).toUTCString() : 4;
  response.writeHead(429, { "Retry-After": value }).end("rate limit exceeded");
});
await (await cluster.connectClient("ada")).actions.chat("hello");
const { body } = await waitUntil("the receiver accepts a request", () => requests[IS_CONTROL ? 0 : 2]);
expectEqual("the delivered texts", body.events.map((event) => event.payload.text), ["hello"]);
if (!IS_CONTROL) {
  expectAtMost("the ms by which the retry is early", retryTime - requests[1].time, 0);
  const lines = cluster.readLog("console").match(/HTTP status .*/g);
  expectEqual("the first error", lines[0].split(";")[0], 'HTTP status 429: "rate limit exceeded"');
  const expectedText = JSON.stringify("Cannot POST [redacted]?[redacted]\n".padEnd(500, "x"));
  expectEqual("the second error", lines[1], `HTTP status 404: ${expectedText}; retrying in 0.5 s`);
}
