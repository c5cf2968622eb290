// A member that uncouples and crosses a border leaves its partner's view while the feed of its former
// shard lags by 200 ms. --control omits the coupling.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer } from "../harness/index.js";

let proxies;
const cluster = await Cluster.start({ shardCount: 2, configureProcesses: async (cluster) => (proxies = await cluster.addProxies("gateway-0", 0)), script: `
nimbara.define_action("couple", function(player, _, target) nimbara.couple(target, player) end)
nimbara.define_action("cross_border", function(player)
  if player.parent then nimbara.uncouple(player) end
  nimbara.teleport(player, {x = 1018, y = 500})
end)` });
for (let trial = 0; trial < 8; ++trial) {
  proxies.setDelay(0);
  const [observer, partner] = await cluster.connectClients(`observer-${trial}`, `partner-${trial}`);
  await teleportPlayer(observer, 997, 500);
  await teleportPlayer(partner, 999, 500);
  if (!IS_CONTROL) await callAction(observer, "couple", null, partner.self.id);
  proxies.setDelay(200);
  observer.move({ x: 0, y: 1 });
  await sleep(2000);
  let removalCount = 0;
  observer.on("remove", ({ id }) => id === partner.self.id && ++removalCount);
  await callAction(partner, "cross_border");
  await sleep(2000);
  expectEqual("the number of times that the partner left the view", removalCount, 0);
}
