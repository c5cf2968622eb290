// Momentum is granted only above the default walking speed of 8 m/s. A character with max_speed_mps = 3 that leaves a vehicle at
// 7.5 m/s continues at 3 m/s, instead of the vehicle's velocity. --control drives at 8.5 m/s.
import { Cluster, IS_CONTROL, expectAtMost, findObject, requireOk, sleep } from "../../harness/index.js";

const speed = IS_CONTROL ? 8.5 : 7.5;
const cluster = await Cluster.start({ tables: '[types.character]\nmax_speed_mps = 3\n[placements.car]\ntype = "vehicle"\nposition_m = [52, 50]' });
const [driver, passenger] = await cluster.connectClients("ada", "bob");
for (const client of [driver, passenger]) await requireOk(client.actions.mount(await findObject(client, "player_vehicle")));
driver.move({ x: speed, y: 0 });
await sleep(1000);
await requireOk(passenger.actions.dismount());
const startX = passenger.location.x;
await sleep(3000);
expectAtMost("the distance in metres that is missing from 2 s at the vehicle's speed", 2 * speed - (passenger.location.x - startX), 2);
