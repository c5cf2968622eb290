// If a container moves to the actor's shard for a `take`, the frame with the result has the new inventory but not the new inspection,
// so the item is in both. No process fails; the gateway is 20 ms away from the log.
// --control puts the player in the container's district. --stack moves a part of a stack.
// Variants: --stack
import { Cluster, IS_CONTROL, expectEqual, findObject, hasOption, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const gemCount = hasOption("--stack") ? 5 : 1;
const playerX = IS_CONTROL ? 1022 : 1014;
let proxyGroups;
const cluster = await Cluster.start({ shardCount: 2,
  tables: `[types.gem]\nkind = "item"\nmax_stack_size = ${gemCount}\n[placements.stash]\ntype = "container"\nposition_m = [1018, 500]\nitems = [{ type = "gem", quantity = ${gemCount} }]
[placements.car]\ntype = "vehicle"\nposition_m = [52, 50]`,
  async configureProcesses(cluster) {
    proxyGroups = [await cluster.addProxies("gateway-0", 0), await cluster.addProxies("gateway-0", 1)];
  } });
await cluster.waitForObjects(1);
for (const proxies of proxyGroups) proxies.setDelay(20);
const client = await cluster.connectClient("ada");
await requireOk(client.actions.mount(await findObject(client, "player_vehicle"))); // The smaller group changes its shard.
await teleportPlayer(client, playerX, 500);
const stash = await findObject(client, "container");
client.inspect(stash);
await waitUntil("the inspection has the gem", () => client.inspection?.contents[0]);
let maxShownCount = 0;
client.on("frame", () => {
  if (gemCount > 1 && !client.inspection.isComplete) return;
  const shownItems = [...client.privateState.inventory, ...client.inspection.contents];
  maxShownCount = Math.max(maxShownCount, shownItems.reduce((sum, { quantity }) => sum + quantity, 0));
});
for (let trial = 1; trial <= 10; ++trial) {
  const [gem] = trial % 2 ? client.inspection.contents : client.privateState.inventory;
  await requireOk(client.actions[trial % 2 ? "take" : "store"](stash, gem, 1));
  await waitUntil("the inspection is complete", () => client.inspection.isComplete);
  await sleep(1000); // The container returns to its district.
  expectEqual(`the gem's count in the inventory and the inspection in trial ${trial}`, maxShownCount, gemCount);
}
