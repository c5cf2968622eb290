// Without a fault, on one node, a player sends two actions without waiting in between. The first deletes a crate, and the
// second calls find_nearby, which returns that crate. With --teleport, the first moves the crate 1,700 m into another
// district instead. --control sends the second action a second after the first one's result.
// Variants: --teleport
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: hasOption("--teleport") ? 2 : 1, script: `
nimbara.define_action("create_crate", function(player) return nimbara.create_object("prop", {position = player}) end)
nimbara.define_action("delete_crate", function(_, crate) nimbara.delete_object(crate) end)
nimbara.define_action("teleport_crate", function(_, crate) nimbara.teleport(crate, {x = 1750, y = 50}) end)
nimbara.define_action("count_crates", function(player) return #nimbara.find_nearby(player, 5, {kind = "prop"}) end)` });
const client = await cluster.connectClient("ada");
for (let round = 0; round < 10; ++round) {
  const crate = await callAction(client, "create_crate");
  await sleep(500);
  await waitUntil("the search finds the crate", async () => (await callAction(client, "count_crates")) === 1);
  const removal = callAction(client, hasOption("--teleport") ? "teleport_crate" : "delete_crate", crate);
  if (IS_CONTROL) await removal.then(() => sleep(1000));
  expectEqual(`the number of crates that the next action finds in round ${round}`, await callAction(client, "count_crates"), 0);
  await removal;
}
