// One event exceeds the receiver's body limit. The console repeats that request without end, so no later entry arrives. --control has a
// higher limit.
import { IS_CONTROL, callAction, expectEqual, pollCondition } from "../../harness/index.js";
import { startWebhookCluster } from "../../harness/webhooks.js";

const events = [];
const { cluster } = await startWebhookCluster('secret_file = "secret"', ({ body }, response) => {
  if (JSON.stringify(body).length > (IS_CONTROL ? 100_000 : 4000)) return response.writeHead(413).end();
  events.push(...body.events);
  response.end();
}, `nimbara.define_action("announce", function()
  for _, size in ipairs({1, 3000, 3001, 5000, 2}) do nimbara.emit_event("notice", string.rep("x", size)) end
end)`);
await callAction(await cluster.connectClient("ada"), "announce");
await pollCondition(() => events.length >= 5, 20_000);
expectEqual("the sizes of the delivered payloads", events.map(({ payload, is_truncated }) => (is_truncated ? "truncated" : payload.length)),
  [1, 3000, 3001, IS_CONTROL ? 5000 : "truncated", 2]);
