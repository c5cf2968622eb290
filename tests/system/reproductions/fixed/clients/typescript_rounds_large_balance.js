// The TypeScript client rounds a balance above 2^53, which the limits permit and the C client reports exactly.
// --control keeps the balance below 2^53.
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ script: `
nimbara.define_action("mint_money", function(player)
  for _ = 1, 1001 do nimbara.mint_money(player, 1000000000000) end
  nimbara.mint_money(player, 1)
  return tostring(player.balance)
end)` });
const client = await cluster.connectClient("ada");
let savedBalance;
for (let index = 0; index < (IS_CONTROL ? 7 : 9); ++index) savedBalance = await callAction(client, "mint_money");
expectEqual("privateState.balance", String(client.privateState.balance.valueOf()), savedBalance);
