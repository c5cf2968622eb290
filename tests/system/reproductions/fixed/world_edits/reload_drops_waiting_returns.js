// Returned messages wait in the log while their sender is full of failed on_message_return calls. A reload without that
// handler consumed them, and so lost their calls. --control omits that reload.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, waitUntil } from "../../harness/index.js";

const MESSAGE_COUNT = 20;
const makeScript = (handlerBody) => `
nimbara.define_action("send", function(player, name)
  nimbara.send_message(player, player, name, {money = 1, arguments = string.rep("x", 900)})
end)
nimbara.define_action("get_call_count", function(player) return player.fields.call_count end)
for _, name in ipairs({"parcel", "letter"}) do
  nimbara.on_message(name, function() nimbara.refuse("full") end)
  ${handlerBody ? `nimbara.on_message_return(name, function(player) ${handlerBody} end)` : ""}
end`;
const cluster = await Cluster.start({ tables: '[types.character]\nfields.call_count.type = "integer"', script: makeScript('error("a bug")') });
const client = await cluster.connectClient("ada");
for (let index = 1; index <= MESSAGE_COUNT; ++index) await callAction(client, "send", index < MESSAGE_COUNT ? "parcel" : "letter");
await waitUntil("8 calls are kept", () => client.privateState.balance === 500 - MESSAGE_COUNT + 8);
if (!IS_CONTROL) {
  await cluster.applyFiles({ "scripts/main.lua": makeScript() });
  await pollCondition(() => client.privateState.balance === 500, 1000);
}
await cluster.applyFiles({ "scripts/main.lua": makeScript("player.fields.call_count = player.fields.call_count + 1") });
await pollCondition(async () => (await callAction(client, "get_call_count")) === MESSAGE_COUNT, 5000);
expectEqual("the number of completed calls", await callAction(client, "get_call_count"), MESSAGE_COUNT);
expectEqual("the balance", client.privateState.balance, 500);
