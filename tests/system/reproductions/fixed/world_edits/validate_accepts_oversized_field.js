// `validate` accepts a placement whose fields exceed 8 KiB; a handler that reads them then fails. --control has 5 KiB.
import { Cluster, IS_CONTROL, expectEqual, makeWorldFile, runCommand } from "../../harness/index.js";

const cluster = new Cluster();
cluster.writeFiles({ "world.toml": makeWorldFile(`
[types.board]
kind = "prop"
fields.lines = { type = "table" }
[placements.board]
type = "board"
position_m = [52, 50]
fields.lines = ${JSON.stringify(Array(IS_CONTROL ? 50 : 100).fill("x".repeat(100)))}`) });
expectEqual("the exit code of validate", (await runCommand("validate", cluster.directory)).exitCode, IS_CONTROL ? 0 : 1);
