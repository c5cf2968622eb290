// `validate` accepts a world whose placements with a unique_key exceed 16 MiB, and no `apply` can create it.
// --control omits the keys.
import { Cluster, IS_CONTROL, expectEqual, makeWorldFile, runCommand } from "../../harness/index.js";

const tables = '[types.sign]\nkind = "prop"\nfields.text = { type = "text" }\n';
const placements = Array.from({ length: 2200 }, (_, index) =>
  `[placements.sign${index}]\ntype = "sign"\n${IS_CONTROL ? "" : `unique_key = "sign${index}"\n`}` +
  `position_m = [${500 + (index % 1400)}, 500]\nfields.text = "${"x".repeat(8000)}"\n`);
const cluster = await Cluster.start({ tables });
cluster.writeFiles({ "world.toml": makeWorldFile(tables + placements.join("")) });
const validation = await runCommand("validate", cluster.directory);
const { exitCode, stderr } = await runCommand("apply", cluster.directory);
expectEqual(`the exit code of apply (${stderr.trim()})`, exitCode, validation.exitCode);
