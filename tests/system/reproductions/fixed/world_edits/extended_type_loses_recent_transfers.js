// A feature that adds one field to a type resets the type's recent_transfer_count to 0. `apply` accepts the edit, and
// confirmed payments are then missing from list_recent_transfers for good. In --control world.toml gets the field.
import fs from "node:fs";
import { Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile } from "../../harness/index.js";

const tables = "[types.character]\nrecent_transfer_count = 20\n";
const ADDED_FIELD = '[types.character.fields]\nhunger = { type = "integer" }\n';
const script = `
nimbara.define_action("earn", function(player, amount) nimbara.mint_money(player, amount) end)
nimbara.define_action("list_amounts", function(player)
  local amounts = {}
  for index, transfer in ipairs(nimbara.list_recent_transfers(player)) do amounts[index] = transfer.amount end
  return amounts
end)`;

const cluster = await Cluster.start({ tables, script });
const ada = await cluster.connectClient("ada", { claims: { privileged: true } });
await callAction(ada, "earn", 1);

await cluster.applyFiles(IS_CONTROL ? { "world.toml": makeWorldFile(tables + ADDED_FIELD) } : { "features/hunger/types.toml": ADDED_FIELD });
await callAction(ada, "earn", 2);
const { code, detail } = await ada.actions.call("list_amounts");

fs.rmSync(`${cluster.directory}/features`, { recursive: true, force: true });
await cluster.applyFiles({ "world.toml": makeWorldFile(tables + ADDED_FIELD) });
await callAction(ada, "earn", 3);
expectEqual("the statement with the added field, and after the field has moved to world.toml",
  [{ code, detail }, await callAction(ada, "list_amounts")], [{ code: "ok", detail: [2, 1] }, [3, 2, 1]]);
