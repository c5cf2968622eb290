// An action must get a result although the links to a borrowed object take its transaction past 2 MiB
// after the handler. In --control the object is in the player's district.
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, tables: `
[types.stage]
kind = "prop"
fields.notes = { type = "text" }
[placements.stage]
type = "stage"
unique_key = "stage"
position_m = [${IS_CONTROL ? 500 : 1900}, 500]
fields.notes = "${"x".repeat(8000)}"`, script: `
nimbara.define_action("decorate", function(player)
  local stage = nimbara.find_by_key("stage")
  local position = stage.position
  nimbara.burn_money(player, 100)
  for _ = 1, 300 do nimbara.couple(nimbara.create_object("prop", {position = position}), stage) end
end)` });
const client = await cluster.connectClient("ada");
const [code, nextCode] = await Promise.all(["decorate", "ping"].map((name) => awaitResultCode(client.actions.call(name), 25_000)));
expectEqual("the result of the next action", nextCode, "ok");
expectEqual(`the balance after ${code}`, client.privateState.balance, { ok: 400, limit_exceeded: 500 }[code]);
