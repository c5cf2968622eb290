// The leader keeps 1,024 query rounds, and drops further requests. A round for an index that awaits a migration keeps its entry
// while the node repeats it. So 1,100 timers that wait for the index of one type block every other query of the city: a player's
// list_online_players ends as `unavailable` after 20 s. --control has 900 such timers.
// Needs an idle machine.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, makeWorldFile, requireCommand, sleep } from "../../harness/index.js";

const makeTables = (version) => `[types.listing]\nkind = "record"\nversion = ${version}\nfields.price = { type = "integer" }
indexes.by_price = { fields = ["price"] }\n[types.sign]\nkind = "prop"`;
const cluster = await Cluster.start({
  tables: makeTables(1),
  script: `
nimbara.define_action("create_listings", function()
  for price = 1, 1000 do nimbara.create_object("listing", {fields = {price = price}}) end
end)
nimbara.define_action("create_signs", function()
  for _ = 1, 100 do
    local sign = nimbara.create_object("sign", {position = {x = 200 + math.random(700), y = 200 + math.random(700)}})
    nimbara.set_timer(sign, "refresh", 3 * math.random(), {interval = 3})
  end
end)
nimbara.on_timer("refresh", function() nimbara.query_index("listing", "by_price") end)
nimbara.define_action("count_players", function() return #nimbara.list_online_players() end)`,
});
const builder = await cluster.connectClient("builder", { claims: { privileged: true } });
const player = await cluster.connectClient("player");
// Their migration takes about 45 s.
for (let index = 0; index < 140; ++index) await callAction(builder, "create_listings");
for (let index = 0; index < (IS_CONTROL ? 9 : 11); ++index) await callAction(builder, "create_signs");
await callAction(player, "count_players");
await cluster.saveFiles({
  "world.toml": makeWorldFile(makeTables(2)),
  "scripts/migration.lua": 'nimbara.define_migration("listing", 2, function(fields) fields.price = 100 * fields.price end)',
});
await cluster.waitForReload();
await sleep(5000);
// A new leader has no rounds, so one query may be admitted.
for (let attempt = 0; attempt < 3; ++attempt, await sleep(2000)) {
  const startTime = performance.now();
  const code = await awaitResultCode(player.actions.call("count_players"));
  console.log({ delayMs: Math.round(performance.now() - startTime) }, (await requireCommand("status", cluster.directory)).match(/Queries wait.*/g));
  expectEqual("the result of list_online_players during another type's migration", code, "ok");
}
