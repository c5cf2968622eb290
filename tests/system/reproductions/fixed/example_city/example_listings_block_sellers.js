// The example city's /listings reads each of its 20 listings and their sellers, so it fetches up to 40 objects in turn and borrows
// the distant sellers. With four districts and a round trip of 30 ms, one such command in each district ends as unavailable, and the
// sellers' own actions wait over 5 s. --control removes those reads from the script, which then lists the page's entries.
import assert from "node:assert/strict";
import { IS_CONTROL, awaitResultCode, callAction, expectEqual, readEnlargedExampleCity, sleep, teleportPlayer } from "../../harness/index.js";
import { startProxiedCluster } from "../../harness/latency.js";

const files = readEnlargedExampleCity();
files["scripts/gift.lua"] = 'nimbara.define_action("gift", function(player) nimbara.mint_item(player, "guitar") end)';
if (IS_CONTROL) files["scripts/auction_house.lua"] = files["scripts/auction_house.lua"].replace(/^ +if not (entry\.object|is_on_sale\(entry).*\n/gm, "");
const { cluster, setRoundTrips } = await startProxiedCluster({ shardCount: 4, files });
const players = await cluster.connectClients(...Array.from({ length: 24 }, (_, index) => `player${index}`));
await Promise.all(players.map((player, index) => teleportPlayer(player, index % 2 ? 1700 : 300, index % 4 < 2 ? 300 : 1700)));
const [sellers, buyers] = [players.slice(0, 20), players.slice(20)];
await Promise.all(sellers.map(async (seller, index) => {
  await callAction(seller, "gift");
  await callAction(seller, "auction", { item: "guitar", price: 10 + index });
}));
assert.equal((await callAction(buyers[0], "listings", { item: "guitar" })).entries.length, 20);

setRoundTrips(() => 30);
let maxWaitMs = 0;
sellers.forEach(async (seller) => {
  for (; ; await sleep(300)) {
    const startTime = performance.now();
    await awaitResultCode(seller.actions.call("phone"));
    maxWaitMs = Math.max(maxWaitMs, performance.now() - startTime);
  }
});
const codes = await Promise.all(buyers.map((buyer) => awaitResultCode(buyer.actions.call("listings", { item: "guitar" }))));
expectEqual(`the results of /listings, during which a seller waited ${Math.round(maxWaitMs)} ms,`, codes, ["ok", "ok", "ok", "ok"]);
