// After a takeover, a free NPC has taken one step more than a group that steps with the players. It compares positions,
// because ticks also count other batches. --control ends each node with SIGTERM, so that a handoff replaces the takeover.
import assert from "node:assert";
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ nodeCount: 2, script: `
local start = {x = 50, y = 55}
nimbara.define_action("start_npcs", function()
  local npcs = {nimbara.create_object("npc_vehicle", {position = start}), nimbara.create_object("npc_vehicle", {position = start})}
  nimbara.couple(nimbara.create_object("container", {position = start}), npcs[2])
  for _, npc in ipairs(npcs) do nimbara.set_route(npc, 0.3125, {{x = 900, y = 55}}) end
  return npcs
end)
nimbara.define_action("get_lead", function(_, npcs) return (npcs[1].position.x - npcs[2].position.x) * 64 end)` });
const client = await cluster.connectClient("ada");
const npcs = await callAction(client, "start_npcs");
// In steps. The free NPC steps shortly before the other, so the lead alternates between two values.
async function measureLead() {
  const leads = new Set();
  for (let count = 0; leads.size < 2; ++count) {
    assert(count < 5000, "the NPCs don't move");
    leads.add(Math.round(await callAction(client, "get_lead", npcs)));
    await sleep((7 * count) % 50);
  }
  return Math.min(...leads);
}
const initialLead = await measureLead();
for (let trial = 0; trial < 25; ++trial) {
  const ownerName = await waitUntil("both nodes have joined", async () => {
    const { nodes, partitions } = await cluster.fetchStatus();
    const owner = partitions?.find(({ player_count }) => player_count > 0)?.partition.session;
    return nodes?.length === 2 && nodes.find(({ session }) => session === owner)?.node_name;
  });
  await sleep((7 * trial) % 50); // Varies the time within the slot.
  if (!IS_CONTROL) cluster.sendSignal(ownerName, "SIGSTOP");
  await sleep(50);
  const login = cluster.connectClient(`guest${trial}`); // The failed node gets its grant.
  await sleep(100);
  await cluster.stopProcesses(ownerName, IS_CONTROL ? "SIGTERM" : "SIGKILL");
  await login;
  expectEqual("the number of steps by which the lead has changed", Math.abs((await measureLead()) - initialLead), 0);
  cluster.startProcesses(ownerName);
}
