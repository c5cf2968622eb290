// Only the steering character is limited by `flight_ceiling_m`, so a carried player gains height above it with every
// repetition. --control lifts it once, from the ground.
import { Cluster, COMMON_SCRIPT, IS_CONTROL, expectAtMost, makeWorldFile, requireOk, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ files: { "world.toml": `flight_ceiling_m = 3\n${makeWorldFile()}`, "scripts/main.lua": COMMON_SCRIPT } });
const [carrier, carried] = await cluster.connectClients("ada", "bob");
for (let count = 0; count < (IS_CONTROL ? 1 : 4); ++count) {
  await requireOk(carrier.actions.grapple(carried.self));
  carrier.move({ x: 0, y: 0, z: 8 });
  await carrier.confirmMove();
  await sleep(1000);
  await requireOk(carrier.actions.release());
  carrier.move({ x: 0, y: 0, z: -8 });
  await waitUntil("the carrier is on the ground", () => carrier.location.z === 0);
}
expectAtMost("the carried player's height in m", carried.location.z, 3);
