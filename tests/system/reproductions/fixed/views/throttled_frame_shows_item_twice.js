// While a connection exceeds its mean downlink, frames update the inventory but not the inspection, so a taken item is in both.
// --control omits the 400 kB of events.
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject, requireOk, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({
  tables: '[types.gem]\nkind = "item"\n[placements.stash]\ntype = "container"\nposition_m = [52, 50]\nitems = [{ type = "gem" }]',
  script: `
nimbara.define_action("download_catalog", function(player)
  for _ = 1, 50 do nimbara.emit_event("catalog_page", string.rep("x", 8000), { character = player }) end
end)` });
const client = await cluster.connectClient("ada");
const stash = await findObject(client, "container");
client.inspect(stash);
const gem = await waitUntil("the inspection has the gem", () => client.inspection?.contents[0]);
if (!IS_CONTROL) await callAction(client, "download_catalog");
await requireOk(client.actions.take(stash, gem));
const shownItems = [...client.privateState.inventory, ...client.inspection.contents];
expectEqual("the gem's count in the inventory and the inspection", shownItems.filter(({ id }) => id === gem.id).length, 1);
