// Without a fault, 30 players each replace their billboard in another district in one handler, so each has one at every moment, but a
// page lacks some owners. While the query waits for earlier on_create calls, further replacements are saved. The page then has their
// deletions, and omits the new objects that are still on their way to their district. --control has no on_create.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";

const proxyGroups = [];
const cluster = await Cluster.start({ shardCount: 2, tables: `
[types.character.fields]
billboard = { type = "object" }
[types.billboard]
kind = "prop"
fields.owner = { type = "object" }
fields.is_lit = { type = "boolean" }
indexes.by_owner = { fields = ["owner"] }`, script: `
${IS_CONTROL ? "" : 'nimbara.on_create("billboard", function(billboard) billboard.fields.is_lit = true end)'}
nimbara.define_action("replace_billboard", function(player)
  if player.fields.billboard then nimbara.delete_object(player.fields.billboard) end
  player.fields.billboard = nimbara.create_object("billboard", {position = {x = 1800, y = 500}, fields = {owner = player}})
end)
nimbara.define_action("list_owners", function()
  local owners = {}
  for index, entry in ipairs(nimbara.query_index("billboard", "by_owner", {limit = 100})) do owners[index] = entry.fields.owner end
  return owners
end)`,
configureProcesses: async (city) => {
  for (const shard of [0, 1]) for (const name of city.listReplicaNames(shard)) proxyGroups.push(await city.addProxies(name, 1 - shard));
} });
const [reader, ...owners] = await cluster.connectClients("reader", ...Array.from({ length: 30 }, (_, index) => `owner${index}`));
await teleportPlayer(reader, 1800, 1800);
await Promise.all(owners.map((owner) => callAction(owner, "replace_billboard")));
for (const proxies of proxyGroups) proxies.setDelay(20);
owners.forEach(async (owner) => {
  for (; ; await sleep(200 * Math.random())) await owner.actions.call("replace_billboard").catch(() => {});
});
for (let round = 0; round < 150; ++round, await sleep(60 * Math.random())) {
  expectEqual(`the number of owners in page ${round}`, new Set(await callAction(reader, "list_owners")).size, 30);
}
