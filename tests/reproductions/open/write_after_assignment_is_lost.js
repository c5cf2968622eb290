// A write to a table that had contents at its assignment to a field is not saved. --control reads the field back first.
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.character.fields]\nbills = { type = "table" }', script: `
nimbara.define_action("add_bills", function(player)
  local bills = {10}
  player.fields.bills = bills
  if ${IS_CONTROL} then bills = player.fields.bills end
  bills[2] = 20
end)
nimbara.define_action("get_bills", function(player) return player.fields.bills end)` });
const client = await cluster.connectClient("ada");
await callAction(client, "add_bills");
expectEqual("the list of saved bills", await callAction(client, "get_bills"), [10, 20]);
