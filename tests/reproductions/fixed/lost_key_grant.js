// A forced recovery of shard 0 loses the grant of a key to a car in shard 1. A second car gets that key.
// In --control the survivor has every entry.
import { Cluster, IS_CONTROL, PLATE_WORLD, callAction, expectEqual, teleportPlayer, waitUntil } from "../harness/index.js";
import { forceRecovery } from "../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, tables: PLATE_WORLD.tables, script: PLATE_WORLD.script });
const [ada, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(ada, 1900, 50);
let firstCar;
await forceRecovery(cluster, 0, IS_CONTROL, async () => {
  firstCar = await callAction(ada, "create_car", "plate:1");
  await waitUntil("the key is granted", async () => (await callAction(ada, "get_outcome", firstCar)) === "granted");
});
const secondCar = await callAction(bob, "create_car", "plate:1");
const getOutcome = () => callAction(bob, "get_outcome", secondCar);
await waitUntil("the second claim is decided", async () => ["granted", "refused"].includes(await getOutcome()));
expectEqual("the outcome of the second claim", await getOutcome(), "refused");
