// Without a fault, each new account's on_create waits for a lookup, and then takes 100 from a fund of the same type. A page has the
// account after that transaction and the fund before it, so its sum exceeds the money that exists. --control omits the lookup.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({
  tables: '[types.savings]\nkind = "record"\nfields.fund = { type = "object" }\nindexes.by_fund = { fields = ["fund"] }',
  script: `
nimbara.define_action("create_fund", function()
  local fund = nimbara.create_object("savings")
  nimbara.mint_money(fund, 100000)
  return fund
end)
nimbara.define_action("open_savings", function(_, fund) nimbara.create_object("savings", {fields = {fund = fund}}) end)
nimbara.on_create("savings", function(savings)
  if savings.fields.fund ${IS_CONTROL ? "" : 'and not nimbara.find_by_key("moratorium")'} then
    nimbara.transfer_money(savings.fields.fund, savings, 100)
  end
end)
nimbara.define_action("add_balances", function()
  local sum = 0
  for _, entry in ipairs(nimbara.query_index("savings", "by_fund", {limit = 100})) do sum = sum + entry.balance end
  return sum
end)`,
  configureProcesses: async (city) => (proxies = await city.addProxies("node-0", 0)),
});
const [auditor, ...customers] = await cluster.connectClients("auditor", "first", "second", "third");
const fund = await callAction(auditor, "create_fund");
proxies.setDelay(50);
let isOpening = true;
Promise.all(customers.map(async (customer, index) => {
  await sleep(50 * index);
  for (let count = 0; count < 32; ++count) await callAction(customer, "open_savings", fund);
})).then(() => (isOpening = false));
while (isOpening) expectEqual("the sum of the page's balances", await callAction(auditor, "add_balances"), 100_000);
