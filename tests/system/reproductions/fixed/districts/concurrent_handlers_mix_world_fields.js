// Concurrent handlers in four districts each assign two world fields, whose sum is always 1,000,000. Afterwards every district keeps
// one field of one handler and the other of another, which no order of the handlers gives. There is no fault.
// In --control the handlers run one after another.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 4, tables: '[world_fields]\nleft = { type = "integer" }\nright = { type = "integer" }', script: `
nimbara.define_action("assign_fields", function(_, values)
  nimbara.set_world_field("left", values.left)
  for count = 1, values.query_count do nimbara.list_online_players({limit = count}) end
  nimbara.set_world_field("right", 1000000 - values.left)
end)
nimbara.define_action("get_sum", function() return nimbara.get_world_field("left") + nimbara.get_world_field("right") end)` });
const clients = await cluster.connectClients("ada", "bob", "cai", "dan");
for (const [index, client] of clients.entries()) await teleportPlayer(client, index >> 1 ? 1900 : 100, index & 1 ? 1900 : 100);
let left = 0;
const assignFields = (client, queryCount) => callAction(client, "assign_fields", { left: ++left, query_count: queryCount });
const listSums = () => Promise.all(clients.map((client) => callAction(client, "get_sum")));
const expectedSums = clients.map(() => 1_000_000);
for (const deadline = performance.now() + (IS_CONTROL ? 15_000 : 40_000); performance.now() < deadline; ) {
  // The handlers with queries reserve their versions first, and finish after the one without.
  const calls = [];
  for (const client of clients.slice(1)) calls.push(IS_CONTROL ? await assignFields(client, 6) : assignFields(client, 6));
  await sleep(5 + 30 * Math.random());
  await Promise.all([...calls, assignFields(clients[0], 0)]);
  await sleep(200);
  await pollCondition(async () => String(await listSums()) === String(expectedSums), 5000);
  expectEqual(`the sum of the two fields in each district after ${left} handlers`, await listSums(), expectedSums);
}
