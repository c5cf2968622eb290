// Ada's action creates a record and sets a timer with her text on it. After her erasure, the history still has that timer's event with
// the text. In --control a second action of hers sets the timer.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, callAction, expectEqual, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({
  hasConsole: true,
  tables: `[types.advert]\nkind = "record"`,
  script: `
local function schedule_advert(_, values) nimbara.set_timer(values.advert, "publish", 0.2, {arguments = values.text}) end
nimbara.define_action("schedule_advert", schedule_advert)
nimbara.define_action("create_advert", function(player, text)
  local advert = nimbara.create_object("advert")
  if text then schedule_advert(player, {advert = advert, text = text}) end
  return advert
end)
nimbara.on_timer("publish", function(_, text) nimbara.emit_event("advert", {text = text}) end)`,
});
const text = "Ada Quill, 12 Harbour Road";
const ada = await cluster.connectClient("ada");
const advert = await callAction(ada, "create_advert", IS_CONTROL ? undefined : text);
if (IS_CONTROL) await callAction(ada, "schedule_advert", { advert, text });
const listPayloads = async () => (await cluster.requireApi("events?after=0&names=advert")).entries.map(({ payload }) => payload);
await waitUntil("the history has the timer's event", async () => (await listPayloads()).length === 1);
assert.deepEqual(await listPayloads(), [{ text }]);
assert.ok([200, 202].includes((await cluster.callApi("erase", { account: "ada" })).status));
await waitUntil("the staff log has `erased`", async () => (await cluster.requireApi("log?command=erased")).operations.length > 0);
expectEqual("the payloads of the timer's events after the erasure", (await listPayloads()).filter(Boolean), []);
