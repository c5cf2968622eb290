// An item that another online player holds reads `exists == false`. --control reads its holder first.
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.ring]\nkind = "item"', script: `
nimbara.define_action("check_item", function(_, values)
  if values.holder then local _ = values.holder.balance end
  return values.item.exists
end)` });
const [holder, reader] = await cluster.connectClients("holder", "reader");
const item = await callAction(holder, "mint", { type: "ring" });
expectEqual("item.exists", await callAction(reader, "check_item", IS_CONTROL ? { item, holder: holder.self.id } : { item }), true);
