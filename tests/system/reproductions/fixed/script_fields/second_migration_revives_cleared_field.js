// A migration changes a field's type and leaves it nil, so that it gets its default. If a feature also has a migration
// to that version, even an empty one, the field gets the old type's default instead, and every object's migration fails.
// In --control the feature has no migration.
import { Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile } from "../../harness/index.js";

const script = `
nimbara.define_action("set_rank", function(player, rank) player.fields.rank = rank end)
nimbara.define_action("get_rank", function(player) return player.fields.rank end)`;

const cluster = await Cluster.start({ tables: '[types.character]\nversion = 1\nfields.rank = { type = "text" }', script });
const ada = await cluster.connectClient("ada", { claims: { privileged: true } });
await callAction(ada, "set_rank", "cadet");
await cluster.applyFiles({
  "world.toml": makeWorldFile('[types.character]\nversion = 2\nfields.rank = { type = "integer", default = 1 }'),
  "features/police/migration.lua": 'nimbara.define_migration("character", 2, function(fields) fields.rank = ({chief = 9})[fields.rank] end)',
  "features/taxi/migration.lua": IS_CONTROL ? "" : 'nimbara.define_migration("character", 2, function() end)',
});
const { code, detail } = await ada.actions.call("get_rank");
expectEqual("the result of get_rank", { code, detail }, { code: "ok", detail: 1 });
