// A handler hands out the items that a table field lists, and clears each entry as it goes, so the field ends empty. Each item function
// first saves the table, which has a gap at that moment, so the handler ends as script_error. --control clears the entries afterwards.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.character.fields]\ngifts = { type = "table" }\n[types.ring]\nkind = "item"', script: `
nimbara.define_action("wrap_gifts", function(player)
  for index = 1, 3 do player.fields.gifts[index] = nimbara.mint_item(player, "ring") end
end)
nimbara.define_action("give_gifts", function(player, _, recipient)
  local gifts = player.fields.gifts
  for index, gift in pairs(gifts) do
    nimbara.transfer_item(gift, player, recipient)
    ${IS_CONTROL ? "" : "gifts[index] = nil"}
  end
  for index in pairs(gifts) do gifts[index] = nil end
end)` });
const [giver, recipient] = await cluster.connectClients("giver", "recipient");
await callAction(giver, "wrap_gifts");
expectEqual("the result of give_gifts", await awaitResultCode(giver.actions.call("give_gifts", undefined, recipient.self.id)), "ok");
