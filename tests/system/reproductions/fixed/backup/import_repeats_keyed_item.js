// A row's id defaults to its unique_key, and no type and id is created twice, even after deletion. An item row gets no such
// default: once its item is deleted, an import that names another holder creates it again. --control gives the row an explicit id.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, callAction, expectEqual, runCommand, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.voucher]\nkind = "item"', script: `
nimbara.define_action("redeem", function(player) nimbara.delete_object(nimbara.find_item(player, "voucher")) end)
nimbara.define_action("has_voucher", function() return nimbara.find_by_key("V-1") ~= nil end)` });
function importVoucher(account) {
  const rows = [{ type: "character", account }, { type: "voucher", unique_key: "V-1", holder: account, ...(IS_CONTROL && { id: "V-1" }) }];
  cluster.writeFiles({ "import/rows.jsonl": rows.map((row) => JSON.stringify(row)).join("\n") });
  return runCommand("import", cluster.directory, `${cluster.directory}/import/rows.jsonl`);
}
assert.equal((await importVoucher("ada")).exitCode, 0);
const ada = await cluster.connectClient("ada");
await callAction(ada, "redeem");
await waitUntil("the key is free", async () => !(await callAction(ada, "has_voucher")));
const { stdout, stderr } = await importVoucher("bob");
console.log(stdout, stderr);
expectEqual("whether the voucher exists again", await callAction(ada, "has_voucher"), false);
