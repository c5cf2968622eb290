// No webhook has a format that a mock of Discord accepts. --control uses the JSON format and a receiver for it.
import { IS_CONTROL, callAction, expectEqual, pollCondition } from "../../harness/index.js";
import { startWebhookCluster } from "../../harness/webhooks.js";

const EVENT_COUNT = 20; // They need several messages.
const script = `
nimbara.define_action("announce", function(player)
  for index = 1, ${EVENT_COUNT} do nimbara.emit_event("notice", { text = "notice_" .. index .. " @everyone " .. string.rep("я", 150) }, { near = player }) end
end)`;
const indexes = [];
const isValidMessage = ({ url, body }) => url === "/hooks/token?thread_id=1&wait=true" && body.content?.length <= 2000 &&
  body.allowed_mentions?.parse.length === 0;
const { cluster, requests } = await startWebhookCluster(IS_CONTROL ? 'secret_file = "secret"' : 'format = "discord"', (request, response) => {
  if (!IS_CONTROL && !isValidMessage(request)) return response.writeHead(400).end();
  if (requests.length === 2) return response.writeHead(429, { "Retry-After": 1 }).end();
  indexes.push(...JSON.stringify(request.body).match(/(?<=notice_)\d+/g).map(Number));
  response.end("{}");
}, script);
await callAction(await cluster.connectClient("ada"), "announce");
await pollCondition(() => indexes.includes(EVENT_COUNT), 60_000);
expectEqual("the delivered events", indexes, Array.from({ length: EVENT_COUNT }, (_, index) => index + 1));
