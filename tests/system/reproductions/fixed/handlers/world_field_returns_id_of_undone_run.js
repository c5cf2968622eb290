// A handler creates a record, assigns it to a world field, reads that field back, and then queries. Its rerun creates the record
// with another id, but get_world_field repeats the first run's value. Another handler has taken that id meanwhile, so a confirmed
// payment goes to another player's record. --control omits the query.
import { Cluster, IS_CONTROL, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: `
[world_fields]
lottery = { type = "object" }
[types.lottery]
kind = "record"
[types.wallet]
kind = "record"`, script: `
nimbara.define_action("open_wallet", function() return nimbara.create_object("wallet") end)
nimbara.define_action("start_lottery", function(player)
  nimbara.set_world_field("lottery", nimbara.create_object("lottery"))
  local lottery = nimbara.get_world_field("lottery")
  ${IS_CONTROL ? "" : "nimbara.list_online_players()"}
  nimbara.transfer_money(player, lottery, 1)
  return lottery.type
end)` });
const [host, ...others] = await cluster.connectClients("host", ...Array.from({ length: 20 }, (_, index) => `other${index}`));
others.forEach(async (other) => {
  for (;;) await other.actions.call("open_wallet").catch(() => new Promise(() => {}));
});
for (let round = 0; round < 100; ++round) {
  const { code, detail } = await host.actions.call("start_lottery");
  expectEqual(`the result and the type of the paid record in round ${round}`, [code, detail], ["ok", "lottery"]);
}
