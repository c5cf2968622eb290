// Discord requires its form of User-Agent, and forbids further requests to a webhook after status 404. The console sends "nimbara", and
// retries without end. In --control Discord answers the first request with status 500, which the console must retry.
import { IS_CONTROL, expectEqual, pollCondition, requireOk, waitUntil } from "../../harness/index.js";
import { sendJson, startDiscordCluster } from "../../harness/discord_mock.js";

const requests = [];
let errorStatus = IS_CONTROL ? 500 : 404;
const cluster = await startDiscordCluster("/api/webhooks/123/token", (request, response) => {
  requests.push(request);
  sendJson(response, errorStatus ?? 200, errorStatus ? { message: "Unknown Webhook", code: 10015 } : { id: "1" });
});
await requireOk((await cluster.connectClient("ada")).actions.chat("hello"));
await waitUntil("the mock has a request", () => requests.length > 0);
expectEqual("whether the console retries", await pollCondition(() => requests.length > 1, IS_CONTROL ? 20_000 : 4000), IS_CONTROL);
if (!IS_CONTROL) {
  expectEqual("whether User-Agent has Discord's form", /^DiscordBot \(\S+, [\d.]+\)$/.test(requests[0].headers["user-agent"]), true);
  errorStatus = undefined;
  await cluster.restartConsole(() => {});
  expectEqual("whether the entry arrives after a restart", await pollCondition(() => requests[1]?.body.content.includes("hello"), 20_000), true);
}
