// A record's timer deletes the record, and then lifts the ban that it stood for. unban_user, like ban_user and kick_character, sends a
// message from the handler's own object, which no longer exists. So each attempt ends as limit_exceeded, and the user stays banned.
// --control lifts the ban before the deletion.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, waitUntil } from "../../harness/index.js";

const statements = ["nimbara.delete_object(sentence)", 'nimbara.unban_user(offender, "served")'];
const cluster = await Cluster.start({ script: `
nimbara.define_action("ban", function(_, offender) nimbara.ban_user(offender, "speeding") end)
nimbara.define_action("schedule_release", function(_, offender)
  nimbara.set_timer(nimbara.create_object("record"), "release", 0.1, {arguments = offender})
end)
nimbara.on_timer("release", function(sentence, offender)
  ${(IS_CONTROL ? statements.reverse() : statements).join("\n  ")}
end)` });
const [judge, offender] = await cluster.connectClients("judge", "offender");
const offenderId = offender.self.id;
const tryLogin = () => cluster.startClient("offender").ready.then(() => "ok", (error) => error.reason);
await callAction(judge, "ban", offenderId);
await waitUntil("the offender is banned", async () => (await tryLogin()) === "banned");
await callAction(judge, "schedule_release", offenderId);
await pollCondition(async () => (await tryLogin()) === "ok", 15_000);
const error = cluster.readLog("node-0").match(/\[script\].*/)?.[0];
expectEqual(`the offender's login after the timer (${error ?? "no script error"})`, await tryLogin(), "ok");
