// Discord answers a message with a link on its block list with status 400 and code 240000, also inside a code
// block. The console repeats that message without end, so one chat line of any player stops the staff's channel.
// --control omits the link.
import { IS_CONTROL, expectEqual, sleep, waitUntil } from "../../harness/index.js";
import { sendJson, startDiscordCluster } from "../../harness/discord_mock.js";

const BLOCKED_LINK = "https://free-nitro.example/gift";
const acceptedContents = [];
let requestCount = 0;
const cluster = await startDiscordCluster("/api/webhooks/123/token", ({ body }, response) => {
  ++requestCount;
  if (body.content.includes(BLOCKED_LINK)) return sendJson(response, 400, { message: "Message blocked by harmful links filter", code: 240000 });
  acceptedContents.push(body.content);
  sendJson(response, 200, { id: "1" });
});
const [mallory, ada] = await cluster.connectClients("mallory", "ada");
await mallory.actions.chat(IS_CONTROL ? "hello" : `look at ${BLOCKED_LINK}`);
await waitUntil("the mock has a request", () => requestCount > 0);
await ada.actions.chat("later message");
const hasLaterMessage = () => acceptedContents.join().includes("later message");
for (let count = 0; count < 200 && !hasLaterMessage(); ++count) await sleep(100);
expectEqual(`whether another player's later message was posted within 20 s (${requestCount} requests)`, hasLaterMessage(), true);
