// A handler that reads the items of a player who has just logged in in another district also pays for their missed
// migrations, and so exceeds its instruction limit. In --control the player is in the handler's district.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, makeWorldFile, sleep, teleportPlayer } from "../../harness/index.js";

const makeTables = (version) => `[types.ring]\nkind = "item"\nversion = ${version}\nfields.value = { type = "integer" }`;
const SCRIPT = `
nimbara.define_action("mint_rings", function(player) for _ = 1, 100 do nimbara.mint_item(player, "ring") end end)
nimbara.define_action("sum_values", function(_, player)
  local sum = 0
  for _, ring in ipairs(player.items) do sum = sum + ring.fields.value end
  return sum
end)`;
const MIGRATION = 'nimbara.define_migration("ring", 2, function(fields) for _ = 1, 100000 do fields.value = 1 end end)';

const cluster = await Cluster.start({ shardCount: 2, tables: makeTables(1), script: SCRIPT });
const [ada, bob] = await cluster.connectClients("ada", "bob");
if (!IS_CONTROL) await teleportPlayer(bob, 1900, 1900);
for (let count = 0; count < 5; ++count) await callAction(bob, "mint_rings");
const bobId = bob.self.id;
await bob.logout();
await sleep(5000); // Its character becomes dormant 2 s after the logout.
await cluster.applyFiles({ "world.toml": makeWorldFile(makeTables(2)), "scripts/migration.lua": MIGRATION });

await cluster.connectClient("bob");
const action = ada.actions.call("sum_values", bobId);
expectEqual("the result of the action", await awaitResultCode(action), "ok");
expectEqual("the sum", (await action).detail, 500);
