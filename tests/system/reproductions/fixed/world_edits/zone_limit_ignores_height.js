// The limit of 128 zones at one point ignores min_z_m and max_z_m. `validate` refuses a tower of 44 floors with three zones
// per floor, although at most three contain any point. --control has 42 floors.
import { Cluster, IS_CONTROL, expectEqual, makeWorldFile, runCommand } from "../../harness/index.js";

const zones = Array.from({ length: IS_CONTROL ? 42 : 44 }, (_, floor) => ["floor", "flat", "room"].map((name, index) =>
  `[zones.${name}_${floor}]\narea_m = [100, 100, ${130 - 10 * index}, 130]\nmin_z_m = ${3 * floor}\nmax_z_m = ${3 * floor + 3}`));
const cluster = new Cluster();
cluster.writeFiles({ "world.toml": makeWorldFile(zones.flat().join("\n")) });
expectEqual("the error of validate", (await runCommand("validate", cluster.directory)).stderr, "");
