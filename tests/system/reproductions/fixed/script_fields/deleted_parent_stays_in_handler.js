// After a handler deletes an object whose children have over 512 KiB of public state, it still reads that object
// as the `parent` of some of them. --control has 100 bytes per child.
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.sign]\nkind = "prop"\nfields.text = { type = "text", visibility = "public" }', script: `
nimbara.define_action("create_stage", function(player) return nimbara.create_object("prop", {position = player.position}) end)
nimbara.define_action("add_sign", function(player, stage)
  local sign = nimbara.create_object("sign", {position = player.position, fields = {text = string.rep("x", ${IS_CONTROL ? 100 : 8000})}})
  nimbara.couple(sign, stage)
  return sign
end)
nimbara.define_action("delete_parent", function(_, sign)
  nimbara.delete_object(sign.parent)
  return sign.parent ~= nil
end)` });
const client = await cluster.connectClient("ada");
const stage = await callAction(client, "create_stage");
const signs = await Promise.all(Array.from({ length: 70 }, () => callAction(client, "add_sign", stage)));
expectEqual("whether the last sign has a parent after delete_object", await callAction(client, "delete_parent", signs.at(-1)), false);
