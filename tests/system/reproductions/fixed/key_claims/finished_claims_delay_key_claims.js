// Without a fault, 60,000 records claim keys, get their outcomes and become dormant. The node keeps polling those claims, so each later
// claim of the partition waits up to 12 s for its outcome. --control creates the records without keys.
import { Cluster, IS_CONTROL, callAction, expectAtMost, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({
  tables: '[types.order]\nkind = "record"\nfields.owner = { type = "object" }',
  script: `
nimbara.define_action("create_orders", function(player, batch)
  for index = 1, 200 do
    local order = nimbara.create_object("order", {fields = {owner = index == 200 and player or nil}})
    if ${!IS_CONTROL} or index == 200 then nimbara.claim_key(order, batch .. ":" .. index) end
  end
end)
nimbara.define_action("create_order", function(player, key)
  nimbara.claim_key(nimbara.create_object("order", {fields = {owner = player}}), key)
end)
nimbara.on_key_claim(function(order)
  if order.fields.owner then nimbara.mint_money(order.fields.owner, 1) end
end)`,
});
const ada = await cluster.connectClient("ada", { claims: { privileged: true } });
const waitForOutcomes = (count) => waitUntil(`${count} claims have outcomes`, () => ada.privateState.balance === 500 + count);
for (let batch = 0; batch < 300; ++batch) await callAction(ada, "create_orders", batch);
await waitForOutcomes(300);
for (let count = 1; count <= 3; ++count) {
  const startTime = performance.now();
  await callAction(ada, "create_order", `single:${count}`);
  await waitForOutcomes(300 + count);
  expectAtMost("the delay of on_key_claim in ms", Math.round(performance.now() - startTime), 5000);
}
