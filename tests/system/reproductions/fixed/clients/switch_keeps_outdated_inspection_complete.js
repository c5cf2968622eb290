// A player inspects a chest while its gateway pauses, and another player stores an item in it. After the switch, the TypeScript client shows
// the chest's new public count beside the old contents, with isComplete, although protocol.md says to treat them as incomplete. --control omits the pause.
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ gatewayCount: 2, tables: `
[types.ring]
kind = "item"
[types.chest]
kind = "container"
fields.item_count = { type = "integer", visibility = "public" }
[placements.chest]
type = "chest"
position_m = [52, 50]`, script: `
nimbara.define_action("store_ring", function(_, _, chest)
  nimbara.mint_item(chest, "ring")
  chest.fields.item_count = #chest.items
end)` });
const ada = await cluster.connectClient("ada");
await waitUntil("the client has a standby", () => ada.standbyGateway);
const bob = await cluster.connectClient("bob", { gateways: [ada.standbyGateway] });
const chest = await findObject(ada, "container");
ada.inspect(chest);
await waitUntil("the inspection arrives", () => ada.inspection?.isAccessible);
let mismatchCount = 0;
ada.on("frame", () => {
  if (ada.inspection.isComplete && ada.inspection.contents.length < ada.objects.get(chest.id).fields.item_count) ++mismatchCount;
});
if (!IS_CONTROL) cluster.sendSignal(cluster.getGatewayName(ada.activeGateway), "SIGSTOP");
await callAction(bob, "store_ring", undefined, chest.id);
await waitUntil("the inspection has the ring", () => ada.inspection.contents.length === 1);
await sleep(300);
expectEqual("the number of frames whose complete inspection lacks a counted item", mismatchCount, 0);
