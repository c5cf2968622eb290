// The error for curly quotes in a TOML file does not name the character. --control has them in a Lua file.
import { Cluster, IS_CONTROL, expectEqual, makeWorldFile, runCommand } from "../../harness/index.js";

const cluster = new Cluster();
cluster.writeFiles(IS_CONTROL ? { "world.toml": makeWorldFile(), "scripts/main.lua": "local name = “Alder”" } : { "world.toml": `name = “Alder”\n${makeWorldFile()}` });
const { stderr } = await runCommand("validate", cluster.directory);
expectEqual(`whether "${stderr.trim()}" names the character`, /“|U\+201C/.test(stderr), true);
