// A free NPC gains a step if its node fails together with the leader, as in the crash of their host. With --successor
// its successor fails before its first step. --control omits the second failure.
// Variants: --successor
import assert from "node:assert";
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ nodeCount: 3, script: `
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
for (let trial = 0; trial < (IS_CONTROL ? 15 : 100); ++trial) {
  const ownerName = await waitUntil("all nodes have joined", async () => {
    const { nodes, partitions } = await cluster.fetchStatus();
    const owner = partitions?.find(({ player_count }) => player_count > 0)?.partition.session;
    return nodes?.length === 3 && nodes.find(({ session }) => session === owner)?.node_name;
  });
  const names = IS_CONTROL || hasOption("--successor") ? [ownerName] : [ownerName, await cluster.findLeaderName()];
  const otherName = ["node-0", "node-1", "node-2"].filter((name) => name !== ownerName)[trial % 2];
  const successorNames = hasOption("--successor") && !IS_CONTROL ? [otherName] : [];
  await sleep((7 * trial) % 50); // Varies the time within the slot.
  cluster.sendSignal(successorNames, "SIGSTOP");
  await cluster.stopProcesses(names);
  await sleep(100);
  await cluster.stopProcesses(successorNames);
  await callAction(client, "ping");
  await sleep(200);
  expectEqual("the number of steps that the free NPC has gained", (await measureLead()) - initialLead, 0);
  cluster.startProcesses([...names, ...successorNames]);
  await cluster.waitForVoters(0, 3);
}
