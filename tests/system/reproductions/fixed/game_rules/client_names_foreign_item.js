// A handler that 0.3.0 limited to the actor's own items, at any depth, sells another player's item.
// --control names a nonexistent item.
import { Cluster, IS_CONTROL, callAction, expectEqual, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.ring]\nkind = "item"', script: `
nimbara.define_action("pawn", function(player, item)
  if not item.is_accessible or item.type ~= "ring" then nimbara.refuse("you have no such ring") end
  nimbara.burn_item(item, item.holder) -- The holder is the player, or one of its bags.
  nimbara.mint_money(player, 100)
end)` });
const [owner, seller] = await cluster.connectClients("owner", "seller");
await teleportPlayer(owner, 1900, 1900);
const ring = await callAction(owner, "mint", { type: "ring" });
expectEqual("the result of selling another player's ring", (await seller.actions.call("pawn", IS_CONTROL ? ring + 1000n : ring)).code, "refused");
