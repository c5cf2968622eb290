// One handler takes a rider out of a vehicle and teleports it 50 m away. An observer beside the vehicle gets the empty
// vehicle at once, and shows the rider on it for further frames, although a group's members are updated in one frame.
// --control teleports the rider by 5 m, which keeps it in the near set.
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject, requireOk, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: '[placements.car]\ntype = "vehicle"\nposition_m = [52, 50]',
  script: 'nimbara.define_action("eject", function(player, position) nimbara.uncouple(player) nimbara.teleport(player, position) end)' });
const [observer, rider] = await cluster.connectClients("observer", "rider");
const vehicle = await findObject(observer, "player_vehicle");
let inconsistentFrameCount = 0;
observer.on("frame", () => {
  if (observer.objects.get(rider.self.id).links.length !== vehicle.links.length) ++inconsistentFrameCount;
});
for (let trial = 1; trial <= 10; ++trial) {
  await teleportPlayer(rider, 51, 50);
  await requireOk(rider.actions.mount(vehicle));
  await sleep(300 + 50 * (trial % 4));
  await callAction(rider, "eject", { x: IS_CONTROL ? 57 : 102, y: 50 });
  await sleep(300);
}
expectEqual("the count of frames in which only one of the two objects has the link", inconsistentFrameCount, 0);
