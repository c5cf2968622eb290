// While the node of one district is down, an edit migrates a field from dollars to cents. list_online_players gives the
// new scripts that district's values from before the migration. --control uses query_index, which waits for it.
import { Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile, sleep, teleportPlayer } from "../../harness/index.js";

const makeTables = (version) => `[types.character]\nversion = ${version}\nfields.bounty = { type = "integer" }\nindexes.by_bounty = { fields = ["bounty"] }`;
const script = 'nimbara.define_action("set_bounty", function(player, amount) player.fields.bounty = amount end)';
const EDITED_SCRIPT = `
nimbara.define_migration("character", 2, function(fields) fields.bounty = 100 * fields.bounty end)
nimbara.define_action("list_bounties_in_cents", function()
  local bounties = {}
  for _, entry in ipairs((${IS_CONTROL ? 'nimbara.query_index("character", "by_bounty")' : "nimbara.list_online_players()"})) do
    bounties[entry.account] = entry.fields.bounty
  end
  return bounties
end)`;

const cluster = await Cluster.start({ shardCount: 2, tables: makeTables(1), script });
const [ada, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(bob, 1900, 1900);
for (const player of [ada, bob]) await callAction(player, "set_bounty", 5);

await cluster.stopProcesses("node-1");
await cluster.saveFiles({ "world.toml": makeWorldFile(makeTables(2)), "scripts/migration.lua": EDITED_SCRIPT });
await cluster.waitForReload(0);
const bounties = callAction(ada, "list_bounties_in_cents");
await sleep(2000);
cluster.startProcesses("node-1");
expectEqual("the bounties that the edited script reads", await bounties, { ada: 500, bob: 500 });
