// `import` creates every stack of a row's quantity before it checks the limits of a holder. A file of 210 kB whose ammunition
// lacks a max_stack_size therefore takes many GiB, and under a limit of 2 GiB ends with "std::bad_alloc" instead of a file and
// line. With --placement, `validate` does the same for one placement of 4,000 bags. --control has 100 rows or bags, which exceed
// the same limit and get its error.
// Variants: --placement
import { execFile } from "node:child_process";
import { Cluster, EXECUTABLE, IS_CONTROL, expectEqual, hasOption } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.ammo]\nkind = "item"\n[types.bag]\nkind = "item"' });
const isPlacement = hasOption("--placement");
const count = IS_CONTROL ? 100 : isPlacement ? 4000 : 15_000;
const bag = '{ type = "bag", items = [{ type = "ammo", quantity = 4000 }] }';
cluster.writeFiles(isPlacement
  ? { "world/depot.toml": `[placements.depot]\ntype = "container"\nposition_m = [9, 9]\nitems = [${Array(count).fill(bag).join(",\n")}]` }
  : { "items.csv": `type,id,account,holder,quantity\ncharacter,1,ada,,\n${"ammo,,,1,4000\n".repeat(count)}` });
const commandLine = isPlacement ? ["validate", cluster.directory] : ["import", cluster.directory, `${cluster.directory}/items.csv`, "--dry-run"];
const output = await new Promise((resolve) =>
  execFile("prlimit", [`--as=${2 ** 31}`, EXECUTABLE, ...commandLine], (_, stdout, stderr) => resolve(stdout + stderr)));
console.log(output.slice(0, 400));
expectEqual("whether the error names a file and line", /(items\.csv|depot\.toml):\d+/.test(output), true);
