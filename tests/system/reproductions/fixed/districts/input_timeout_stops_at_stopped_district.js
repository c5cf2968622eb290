// A driver's step waits for the doors of a stopped district. The driver and its passenger then lose their connections, but stay
// online and in their seats for as long as that district is down. --control stops the vehicle before the connections end.
import { Cluster, IS_CONTROL, expectEqual, findObject, pollCondition, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, tables: '[placements.car]\ntype = "vehicle"\nposition_m = [990, 500]' });
const [observer, ...riders] = await cluster.connectClients("observer", "driver", "passenger");
for (const client of [observer, ...riders]) await teleportPlayer(client, 990, 500);
const car = await findObject(observer, "player_vehicle");
for (const client of riders) await requireOk(client.actions.mount(car));
await cluster.stopProcesses(cluster.listReplicaNames(1));
await sleep(1000);
riders[0].move({ x: 8, y: 0 });
await waitUntil("the vehicle is at the border", () => car.x > 998);
await sleep(1000);
if (IS_CONTROL) riders[0].move({ x: 0, y: 0 });
await sleep(1000);
for (const client of riders) client.abortSession();
await pollCondition(() => car.riders.length === 0, 60_000);
expectEqual("the number of riders 60 s after their last input", car.riders.length, 0);
