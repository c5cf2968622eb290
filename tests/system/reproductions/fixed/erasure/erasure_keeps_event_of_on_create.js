// A user's action creates a record, whose on_create emits an event with a personal field. The erasure clears the field, but the
// history keeps the event's payload. --control emits the same event in the action.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand, waitUntil } from "../../harness/index.js";

const TEXT = "Call Ada Quill at 555-0100";
const cluster = await Cluster.start({
  hasConsole: true,
  tables: '[types.advert]\nkind = "record"\nfields.author = { type = "object" }\nfields.text = { type = "text", personal_to = "author" }',
  script: `local function announce_advert(advert) nimbara.emit_event("advert", {text = advert.fields.text}) end
${IS_CONTROL ? "" : 'nimbara.on_create("advert", announce_advert)'}
nimbara.define_action("post", function(player, text)
  local advert = nimbara.create_object("advert", {fields = {author = player, text = text}})
  ${IS_CONTROL ? "announce_advert(advert)" : ""}
end)`,
});
await callAction(await cluster.connectClient("ada"), "post", TEXT);
const listPayloads = async () => (await cluster.requireApi("events?after=0&names=advert")).entries.flatMap((entry) => entry.payload ?? []);
await waitUntil("the history has the event", async () => (await listPayloads()).length > 0);
await requireCommand("staff", "erase", "ada", cluster.directory);
expectEqual("the list of payloads that the erased user has caused", await listPayloads(), []);
