// One page of a type with 250 integer fields takes a handler's whole CPU limit of 100 ms, so an action that only counts the entries
// often fails. --control has the same bytes in 5 text fields.
// Needs an idle machine.
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../../harness/index.js";

const fieldCount = IS_CONTROL ? 5 : 250;
const fields = Array.from({ length: fieldCount }, (_, index) => `fields.f${index} = { type = "${IS_CONTROL ? "text" : "integer"}" }`);
const cluster = await Cluster.start({ tables: `[types.wide]\nkind = "record"\nindexes.by_first = { fields = ["f0"] }\n${fields.join("\n")}`, script: `
nimbara.define_action("create", function() for _ = 1, 10 do
  local fields = {}
  for index = 0, ${fieldCount - 1} do fields["f" .. index] = ${IS_CONTROL ? 'string.rep("x", 600)' : "1"} end
  nimbara.create_object("wide", {fields = fields})
end end)
nimbara.define_action("count", function() return #nimbara.query_index("wide", "by_first", {limit = 100}) end)` });
const ada = await cluster.connectClient("ada", { claims: { privileged: true } });
for (let count = 0; count < 10; ++count) await callAction(ada, "create");
const codes = [];
for (let count = 0; count < 30; ++count) {
  const { code, detail } = await ada.actions.call("count");
  if (code !== "ok") console.log(detail);
  codes.push(code);
}
expectEqual("the number of 30 queries that fail", codes.filter((code) => code !== "ok").length, 0);
