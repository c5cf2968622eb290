// An `invoke` has a user as its target, and its handler emits an event. After the user's erasure the staff log has lost the
// arguments, but the history's entry still has them, beside the character's id as `target`.
// --control also mentions the character in the event's payload.
import { Cluster, IS_CONTROL, expectEqual, requireCommand, waitUntil } from "../../harness/index.js";

const EMAIL = "ada@example.org";
const cluster = await Cluster.start({
  hasConsole: true,
  tables: '[types.character.fields]\nemail = { type = "text", is_personal = true }',
  script: `nimbara.define_action("set_email", function(_, values, player)
  player.fields.email = values.email
  nimbara.emit_event("email_changed", ${IS_CONTROL ? "{player = player}" : "{}"})
end, { is_privileged = true, allows_remote_target = true })`,
});
await cluster.connectClient("ada");
await cluster.requireApi("invoke", { action: "set_email", account: "ada", arguments: { email: EMAIL } });
const listEntries = async () => (await cluster.requireApi("events?after=0")).entries.filter((entry) => JSON.stringify(entry).includes(EMAIL));
await waitUntil("the history has the event", async () => (await listEntries()).length > 0);
await requireCommand("staff", "erase", "ada", cluster.directory);
expectEqual("the list of arguments with the erased user's address", (await listEntries()).map((entry) => entry.arguments), []);
