// Two NPCs with equal routes. One is free, and the other is coupled, so it steps with the players.
import assert from "node:assert";
import { Cluster, callAction, sleep } from "./index.js";

const SCRIPT = `
local start = {x = 50, y = 55}
nimbara.define_action("start_npcs", function()
  local npcs = {nimbara.create_object("npc_vehicle", {position = start}), nimbara.create_object("npc_vehicle", {position = start})}
  nimbara.couple(nimbara.create_object("container", {position = start}), npcs[2])
  for _, npc in ipairs(npcs) do nimbara.set_route(npc, 0.3125, {{x = 900, y = 55}}) end
  return npcs
end)
nimbara.define_action("create_containers", function()
  for _ = 1, 100 do nimbara.create_object("container", {position = {x = math.random(500, 1999), y = math.random(500, 1999)}}) end
end)
nimbara.define_action("get_lead", function(_, npcs) return (npcs[1].position.x - npcs[2].position.x) * 64 end)`;

export async function startNpcPair(nodeCount) {
  const cluster = await Cluster.start({ nodeCount, script: SCRIPT });
  const client = await cluster.connectClient("ada");
  // Otherwise each joining node gets a part of the NPCs' surroundings, and get_lead hands them off one by one. A takeover
  // does not make up for its outage, so a fault that finds them on different nodes would change the lead.
  for (let count = 0; count < 6; ++count) await callAction(client, "create_containers");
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
  return { cluster, client, measureLead };
}
