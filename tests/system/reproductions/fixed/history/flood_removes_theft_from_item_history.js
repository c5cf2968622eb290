// A thief takes a bag with a ring, and then moves a full bag back and forth. The ring's history loses the theft, and reports no
// dropped entries. player_event_size is 1 MiB; the default needs 11,000 moves. --control omits the moves.
import fs from "node:fs";
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true,
  tables: '[types.bag]\nkind = "item"\n[types.ring]\nkind = "item"\n[placements.locker]\ntype = "container"\nposition_m = [52, 50]\nunique_key = "locker"\n' +
    'items = [{ type = "bag", items = [{ type = "ring", unique_key = "serial:1" }] }]',
  script: `nimbara.define_action("create_full_bag", function(player)
  local bag = nimbara.mint_item(player, "bag")
  for _ = 1, 128 do nimbara.mint_item(bag, "ring") end
  return bag
end)`,
  configureProcesses(cluster) {
    fs.appendFileSync(`${cluster.directory}/cluster.toml`, '[history]\nplayer_event_size = "1MiB"\n');
  } });
const thief = await cluster.connectClient("thief");
const locker = await cluster.requireApi("object?object=locker");
const lockerId = BigInt(locker.id);
await requireOk(thief.actions.take(lockerId, BigInt(locker.contents.find(({ type }) => type === "bag").id)));
await cluster.waitForEntry("serial:1", ({ action }) => action === "take");
const fullBag = await callAction(thief, "create_full_bag");
await Promise.all(Array.from({ length: IS_CONTROL ? 0 : 200 }, (_, index) => requireOk(thief.actions[index % 2 ? "take" : "store"](lockerId, fullBag))));
await cluster.waitForHistory(thief);
const { entries, dropped_events, gaps } = await cluster.requireApi("history?object=serial:1");
expectEqual(`the actions in the ring's history, which has ${dropped_events.length} dropped_events and ${gaps.length} gaps`,
  entries.map(({ action }) => action), ["placement", "take"]);
