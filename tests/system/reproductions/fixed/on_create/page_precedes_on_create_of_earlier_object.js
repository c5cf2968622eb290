// Without a fault, players create billboards in another district, 100 ms away. After a creation is confirmed, a player of that district
// queries. The page should wait for the billboard's on_create, but has the values from before it: the billboard arrived while the read
// was waiting for other on_create calls. --control creates no other billboards.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";

const proxyGroups = [];
const cluster = await Cluster.start({ shardCount: 2, tables: `
[types.billboard]
kind = "prop"
fields.number = { type = "integer" }
fields.price = { type = "integer" }
indexes.by_number = { fields = ["number"] }`, script: `
nimbara.on_create("billboard", function(billboard)
  nimbara.find_by_key("tariff")
  billboard.fields.price = 100
end)
nimbara.define_action("create", function(_, number)
  nimbara.create_object("billboard", {position = {x = 1800, y = 500}, fields = {number = number}})
end)
nimbara.define_action("get_price", function(_, number)
  return nimbara.query_index("billboard", "by_number", {equal = {number = number}})[1].fields.price
end)`,
configureProcesses: async (city) => {
  for (const shard of [0, 1]) for (const name of city.listReplicaNames(shard)) proxyGroups.push(await city.addProxies(name, 1 - shard));
} });
const [reader, owner, other] = await cluster.connectClients("reader", "owner", "other");
await teleportPlayer(reader, 1800, 1800);
for (const proxies of proxyGroups) proxies.setDelay(50);
(async () => {
  for (; !IS_CONTROL; await sleep(100)) await other.actions.call("create", 0).catch(() => {});
})();
for (let number = 1; number <= 50; ++number) {
  await callAction(owner, "create", number);
  expectEqual(`the price of billboard ${number}`, await callAction(reader, "get_price", number), 100);
}
