// An action reads the name of an auction's top bidder. The bidders are in another district, 60 ms away, and bid by message. Before each
// loan arrives, a younger handler has changed the reference, so the rerun borrows the next bidder, until it happens to stay. Only a query
// reserves what its handler has read, so the action waits over 5 s. --control has the bidders in the reader's district.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const proxyGroups = [];
const cluster = await Cluster.start({ shardCount: 2, tables: `
[types.auction]
kind = "account"
fields.top_bidder = { type = "object" }
[placements]
auction = { type = "auction", unique_key = "auction" }`, script: `
nimbara.define_action("find_auction", function() return nimbara.find_by_key("auction") end)
nimbara.define_action("bid", function(player, auction) nimbara.send_message(player, auction, "bid") end)
nimbara.on_message("bid", function(auction, message) auction.fields.top_bidder = message.sender end)
nimbara.define_action("get_top_bidder", function(_, auction) return auction.fields.top_bidder.account end)`,
configureProcesses: async (city) => {
  for (const shard of [0, 1]) for (const name of city.listReplicaNames(shard)) proxyGroups.push(await city.addProxies(name, 1 - shard));
} });
const [reader, ...bidders] = await cluster.connectClients("reader", ...Array.from({ length: 40 }, (_, index) => `bidder${index}`));
await Promise.all(bidders.map((bidder) => teleportPlayer(bidder, IS_CONTROL ? 200 : 1800, 500)));
const auction = await callAction(reader, "find_auction");
for (const proxies of proxyGroups) proxies.setDelay(30);
bidders.forEach(async (bidder) => {
  for (; ; await sleep(300 * Math.random())) await bidder.actions.call("bid", auction).catch(() => {});
});
await waitUntil("the auction has a bid", async () => (await reader.actions.call("get_top_bidder", auction)).isOk);
for (let round = 0; round < 100; ++round) {
  expectEqual("the reader's result within 5 s", await awaitResultCode(reader.actions.call("get_top_bidder", auction), 5000), "ok");
}
