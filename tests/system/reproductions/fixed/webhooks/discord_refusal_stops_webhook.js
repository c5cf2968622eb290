// Discord refuses one line for a word that no escape hides, as an AutoMod rule does. The console repeats the message without end, so the
// entries beside and after it never arrive. --control omits the word.
import { IS_CONTROL, expectEqual, pollCondition } from "../../harness/index.js";
import { sendJson, startDiscordCluster } from "../../harness/discord_mock.js";

const lines = [];
const cluster = await startDiscordCluster("/api/webhooks/123/token", ({ body }, response) => {
  if (body.content.includes("forbidden")) return sendJson(response, 400, { message: "Message was blocked by automatic moderation", code: 200000 });
  lines.push(...body.content.split("\n").slice(1, -1));
  sendJson(response, 200, { id: "1" });
});
const ada = await cluster.connectClient("ada");
await Promise.all(["first", IS_CONTROL ? "second" : "forbidden", "third"].map((text) => ada.actions.chat(text)));
await pollCondition(() => lines.length >= 3, 40_000);
expectEqual("the posted lines", lines.map((line) => /first|second|third|has refused the text/.exec(line)?.[0]),
  ["first", IS_CONTROL ? "second" : "has refused the text", "third"]);
