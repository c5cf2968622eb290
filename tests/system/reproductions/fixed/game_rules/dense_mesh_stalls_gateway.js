// A gateway repeats each inspection's line of sight in every frame, and a ray tests every triangle in the bounding box of up to
// 8 m of its length. 50 players who browse a shop 2 m past a statue of 980,000 triangles stall the gateway: every partition
// dilates, and the actions of a player 1.2 km away wait over 5 s. --control omits the inspections.
import { IS_CONTROL, awaitResultCode, callAction, expectAtMost, sleep, teleportPlayer } from "../../harness/index.js";
import { makeStatueLevel, startLevelCity } from "../../harness/levels.js";

const cluster = await startLevelCity({ triangles: makeStatueLevel(700), sideM: 1000, spawn: [49, 46.5],
  tables: '[placements.shop]\ntype = "shop"\nunique_key = "shop"\nposition_m = [54, 51]' }, { nodeCount: 2 });
const [bystander, ...customers] = await cluster.connectClients(...Array.from({ length: 51 }, (_, index) => `player${index}`));
await teleportPlayer(bystander, 900, 900);
const shop = await callAction(bystander, "find", "shop");
await sleep(3000);
if (!IS_CONTROL) for (const customer of customers) customer.inspect(shop);
let maxWaitMs = 0;
for (const endTime = performance.now() + 20_000; performance.now() < endTime && maxWaitMs <= 5000; await sleep(200)) {
  const sendTime = performance.now();
  await awaitResultCode(bystander.actions.call("ping"), 15_000);
  maxWaitMs = Math.max(maxWaitMs, performance.now() - sendTime);
}
expectAtMost(`the distant player's longest wait for a result in ms (its clock rate is ${bystander.clockRate})`, Math.round(maxWaitMs), 5000);
