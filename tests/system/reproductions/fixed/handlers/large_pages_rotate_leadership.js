// The timers of 4,000 objects each read one page of 100 records with 2,500 bytes, which is within the limit of 256 KiB. The leader
// queues every reply, also to repeated requests, until the node's connection exceeds 256 MiB, closes that connection, and then
// transfers the leadership because it lacks a node. The timers are saved, so each new leader does the same.
// --control reads pages of 1 record.
// Needs an idle machine.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand, sleep } from "../../harness/index.js";
import { countLogLines, trackInputDelay } from "../../harness/measurements.js";

const cluster = await Cluster.start({
  tables: `[types.post]\nkind = "record"\nfields.text = { type = "text" }\nfields.number = { type = "integer" }
indexes.by_number = { fields = ["number"] }\n[types.board]\nkind = "prop"\nfields.post_count = { type = "integer" }`,
  script: `
nimbara.define_action("create_posts", function()
  for number = 1, 100 do nimbara.create_object("post", {fields = {number = number, text = string.rep("x", 2500)}}) end
end)
nimbara.define_action("create_boards", function(_, due_time)
  for _ = 1, 500 do
    local board = nimbara.create_object("board", {position = {x = 200 + math.random(700), y = 200 + math.random(700)}})
    nimbara.set_timer(board, "refresh", math.max(0, due_time - nimbara.get_time()), {clock = "wall"})
  end
end)
nimbara.on_timer("refresh", function(board)
  board.fields.post_count = #nimbara.query_index("post", "by_number", {limit = ${IS_CONTROL ? 1 : 100}})
end)`,
});
const builder = await cluster.connectClient("builder", { claims: { privileged: true } });
const getMaxDelayMs = trackInputDelay(await cluster.connectClient("bystander"));
await callAction(builder, "create_posts");
const dueTimeMs = Date.now() + 3000;
for (let index = 0; index < 8; ++index) await callAction(builder, "create_boards", dueTimeMs / 1000);
await sleep(dueTimeMs + 1000 * Number(process.env.DURATION_S ?? 25) - Date.now());
console.log(await requireCommand("profile", cluster.directory), "\n", { maxDelayMs: getMaxDelayMs() });
expectEqual("the failures without a fault", {
  closedNodeConnectionCount: countLogLines(cluster, /closing a connection .* bytes are queued/),
  leadershipTransferCount: countLogLines(cluster, /this leader is not; requesting a leadership transfer/),
}, { closedNodeConnectionCount: 0, leadershipTransferCount: 0 });
