// The replicas of district 1 are paused for 6 s while its records of an indexed type migrate. A query then waits over 5 s beyond
// the end of the pause, although the rest of the migration takes under 1 s. --control omits the pause.
// Takes about 120 s.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectAtMost, expectEqual, makeWorldFile, sleep, teleportPlayer } from "../../harness/index.js";

const makeTables = (version) =>
  `[types.listing]\nkind = "record"\nversion = ${version}\nfields.price = { type = "integer" }\nindexes.by_price = { fields = ["price"] }`;
const cluster = await Cluster.start({ shardCount: 2, nodeCount: 4, tables: makeTables(1), script: `
nimbara.define_action("create_listings", function()
  for price = 1, 1000 do nimbara.create_object("listing", {fields = {price = price}}) end
end)
nimbara.define_action("count_listings", function() return #nimbara.query_index("listing", "by_price") end)` });
const player = await cluster.connectClient("player");
for (const x of [1900, 50]) {
  await teleportPlayer(player, x, 50);
  for (let index = 0; index < 3; ++index) await callAction(player, "create_listings");
}
for (let version = 2; version <= (IS_CONTROL ? 5 : 11); ++version) {
  await sleep(3000);
  await cluster.saveFiles({
    "world.toml": makeWorldFile(makeTables(version)),
    [`scripts/migration_${version}.lua`]: `nimbara.define_migration("listing", ${version}, function(fields) fields.price = fields.price + 1 end)`,
  });
  await sleep(300 + 150 * (version % 4));
  if (!IS_CONTROL) {
    cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
    await sleep(6000);
    cluster.sendSignal(cluster.listReplicaNames(1), "SIGCONT");
  }
  const startTime = performance.now();
  expectEqual("the query's result", await awaitResultCode(player.actions.call("count_listings")), "ok");
  const delayMs = Math.round(performance.now() - startTime);
  console.log({ version, delayMs });
  expectAtMost("the query's wait after the pause in ms", delayMs, 5000);
}
