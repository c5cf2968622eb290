// Without a fault, on one node, a handler reads a depot's crate_count and then calls find_nearby, which returns crates whose
// deletion that count already has. Other players create and delete crates, and change the count in the same transaction. A search
// waits only for the deletions that precede its job, so its rerun gets the ghosts of later ones. In --control they only create crates.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: `
[types.character.fields]
crate = { type = "object" }
[types.crate]
kind = "prop"
[types.depot]
kind = "prop"
fields.crate_count = { type = "integer" }
[placements.depot]
type = "depot"
position_m = [55, 50]
unique_key = "depot"`, script: `
nimbara.define_action("toggle_crate", function(player)
  local depot = nimbara.find_by_key("depot")
  if player.fields.crate and ${!IS_CONTROL} then
    nimbara.delete_object(player.fields.crate)
    player.fields.crate, depot.fields.crate_count = nil, depot.fields.crate_count - 1
  elseif depot.fields.crate_count < 200 then
    player.fields.crate, depot.fields.crate_count = nimbara.create_object("crate", {position = depot}), depot.fields.crate_count + 1
  end
end)
nimbara.define_action("count_excess_crates", function()
  local depot = nimbara.find_by_key("depot")
  local crate_count = depot.fields.crate_count
  return #nimbara.find_nearby(depot, 5, {type = "crate"}) - crate_count
end)` });
const [reader, ...workers] = await cluster.connectClients("reader", ...Array.from({ length: 10 }, (_, index) => `worker${index}`));
await callAction(reader, "count_excess_crates");
workers.forEach(async (worker) => {
  for (; ; await sleep(300 * Math.random())) await worker.actions.call("toggle_crate").catch(() => {});
});
for (let round = 0; round < 200; ++round, await sleep(60 * Math.random())) {
  expectEqual(`the number of found crates beyond crate_count in round ${round}`, await callAction(reader, "count_excess_crates"), 0);
}
