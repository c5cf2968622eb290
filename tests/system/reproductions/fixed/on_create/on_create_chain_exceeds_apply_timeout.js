// The on_create of each of 400 placements uses its two neighbours in a ring, which are in other districts. A handler
// kept one neighbour for 1 s while it waited for another one that needed it, so `apply` exceeded its default timeout.
// Needs an idle machine.
import assert from "node:assert/strict";
import { Cluster, callAction, expectEqual, runCommand } from "../../harness/index.js";

const STOP_COUNT = 400;
const cluster = await Cluster.start({ shardCount: 4, tables: `
[types.stop]
kind = "prop"
fields.index = { type = "integer" }
fields.neighbour_count = { type = "integer" }`, script: `
nimbara.on_create("stop", function(stop)
  for _, offset in ipairs({ 1, -1 }) do
    local neighbour = nimbara.find_by_key("stop" .. (stop.fields.index + offset) % ${STOP_COUNT})
    neighbour.fields.neighbour_count = neighbour.fields.neighbour_count + 1
  end
end)
nimbara.define_action("read_count", function(_, index) return nimbara.find_by_key("stop" .. index).fields.neighbour_count end)` });
const placements = Array.from({ length: STOP_COUNT }, (_, index) => `
[placements.stop${index}]
type = "stop"
unique_key = "stop${index}"
position_m = [${(index & 2 ? 1500 : 300) + index}, ${index & 1 ? 1500 : 300}]
fields.index = ${index}`);
cluster.writeFiles({ "world/stops.toml": placements.join("") });
const { exitCode, stderr } = await runCommand("apply", cluster.directory);
if (exitCode !== 0) assert.match(stderr, /await an update or their on_create/);
expectEqual("the exit code of apply", exitCode, 0);
const client = await cluster.connectClient("reader");
const counts = await Promise.all(placements.map((_, index) => callAction(client, "read_count", index)));
expectEqual("the set of neighbour counts", [...new Set(counts)], [2]);
