// A player who mounts a vehicle whose group has 68,000 items can't be read from another district. An on_key_claim that
// pays the player fails, and stays kept after the dismount, until a reload. --control omits the mount.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, requireOk, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, tables: '[types.book]\nkind = "item"', script: `
nimbara.define_action("create_root", function(player, values)
  local root = nimbara.create_object(values.parent and "container" or "vehicle", {position = player})
  if values.parent then nimbara.couple(root, values.parent) end
  return root
end)
nimbara.define_action("add_books", function(_, root) for _ = 1, 250 do nimbara.mint_item(root, "book") end end)
nimbara.define_action("claim_plate", function(player) nimbara.claim_key(nimbara.create_object("vehicle", {position = player}), "plate") end)
nimbara.on_key_claim(function() nimbara.mint_money(nimbara.find_by_key("account:dealer"), 100) end)
nimbara.define_action("get_balance", function(player) return player.balance end)` });
const [dealer, buyer] = await cluster.connectClients("dealer", "buyer");
await teleportPlayer(buyer, 1900, 50);
let vehicle;
for (let rootCount = 0; rootCount < 17; ++rootCount) {
  const root = await callAction(dealer, "create_root", vehicle ? { parent: vehicle } : {});
  vehicle ??= root;
  await Promise.all(Array.from({ length: 16 }, () => callAction(dealer, "add_books", root)));
}

if (!IS_CONTROL) await requireOk(dealer.actions.mount(vehicle));
await callAction(buyer, "claim_plate");
await sleep(3000);
if (!IS_CONTROL) await requireOk(dealer.actions.dismount());
await pollCondition(async () => (await callAction(dealer, "get_balance")) === 600 || sleep(200, false), 15_000);
expectEqual("the dealer's balance", await callAction(dealer, "get_balance"), 600);
