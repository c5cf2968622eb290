// Times the commands that read world files. Usage: node bench/features/world.js [SCALE]
import { Random } from "../../tests/audit/support.js";
import { Cluster, callAction } from "../../tests/system/reproductions/harness/index.js";
import { SCALE, makeArray, measureCommand } from "./measurement.js";

const PLACEMENT_COUNT = 5000 * SCALE;
const FEATURE_COUNT = 20 * SCALE;
const TEST_COUNT = 10 * SCALE;
const TABLES = '[types.ore]\nkind = "item"\n[types.stall]\nkind = "shop"\nfields.is_open = { type = "boolean" }';
const SCRIPT = 'nimbara.on_create("stall", function(stall) stall.fields.is_open = true end)';

const random = new Random(SCALE);
const makePlacement = (key, type) => `[placements.${key}]\ntype = "${type}"\n` +
  `position_m = [${random.drawInteger(0, 2000)}, ${random.drawInteger(0, 2000)}]\n${type === "stall" ? 'items = [{ type = "ore", quantity = 3 }]\n' : ""}`;
const cluster = await Cluster.start({ shardCount: Number(process.env.SHARD_COUNT ?? 1), hasConsole: true, tables: TABLES, script: SCRIPT });

for (let index = 0; index < FEATURE_COUNT; ++index) {
  cluster.writeFiles({
    [`features/job${index}/types.toml`]: `[types.character.fields]\njob${index} = { type = "integer" }\n[types.tool${index}]\nkind = "item"\n`,
    [`features/job${index}/main.lua`]:
      makeArray(5, (step) => `nimbara.define_action("work_${index}_${step}", function(player) player.fields.job${index} = ${step} end)\n`).join(""),
  });
}
cluster.writeFiles({ "tests/work_test.lua": makeArray(TEST_COUNT, (index) => `test.define("job ${index}", function()
  local ada = test.log_in("ada")
  test.call_action(ada, "work_${index}_3")
  test.assert_equal(ada.fields.job${index}, 3)
end)\n`).join("") });
await measureCommand(cluster, `apply, ${FEATURE_COUNT} features`, "apply", cluster.directory);
await measureCommand(cluster, `test, ${TEST_COUNT} tests`, "test", cluster.directory);
const ada = await cluster.connectClient("ada", { claims: { privileged: true } });
await Promise.all(makeArray(5 * FEATURE_COUNT, (index) => callAction(ada, `work_${Math.floor(index / 5)}_${index % 5}`)));
await measureCommand(cluster, `profile, ${5 * FEATURE_COUNT} handlers`, "profile", cluster.directory, "--json");

cluster.writeFiles({ "world/city.toml": makeArray(PLACEMENT_COUNT, (index) => makePlacement(`object${index}`, index % 5 ? "prop" : "stall")).join("") });
await measureCommand(cluster, `validate, ${PLACEMENT_COUNT} placements`, "validate", cluster.directory);
await measureCommand(cluster, `apply, ${PLACEMENT_COUNT} placements`, "apply", cluster.directory, "--timeout", 300);
await measureCommand(cluster, "apply, unchanged", "apply", cluster.directory);
cluster.writeFiles({ "world/more.toml": makePlacement("last", "stall") });
await measureCommand(cluster, "apply, one more placement", "apply", cluster.directory);
cluster.writeFiles({ "scripts/more.lua": "-- An edit." });
await measureCommand(cluster, "apply, an edited script", "apply", cluster.directory);
await measureCommand(cluster, `test, one test with ${PLACEMENT_COUNT} placements`, "test", cluster.directory, "--filter", `job ${TEST_COUNT - 1}`);
cluster.writeFiles({ "tests/clock_test.lua": `test.define("clock", function() test.log_in("ada") test.advance_clock(${60 * SCALE}) end)` });
await measureCommand(cluster, `test, advance_clock(${60 * SCALE}) with those`, "test", cluster.directory, "--filter", "clock");
process.exit(0);
