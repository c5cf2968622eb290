// A player inspects a container whose items change by 1 MB/s. Throttled frames no longer coalesce these changes, so the
// connection exceeds the mean downlink of 200 kB/s without limit. --control omits the inspection.
import WebSocket from "ws";
import { Cluster, IS_CONTROL, callAction, expectAtMost, findObject, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({
  tables: `[types.listing]\nkind = "item"\nfields.text = { type = "text", visibility = "public" }\nfields.price = { type = "integer", visibility = "public" }
[placements.market]\ntype = "container"\nposition_m = [52, 50]`,
  script: `
nimbara.define_action("start_auction", function(_, market)
  for index = 1, 50 do nimbara.mint_item(market, "listing", 1).fields.text = index .. string.rep("x", 2000) end
end)
nimbara.define_action("raise_prices", function(_, market)
  for _, listing in ipairs(market.items) do listing.fields.price = listing.fields.price + 1 end
end)` });
let byteCount = 0;
class CountingWebSocket extends WebSocket {
  emit(name, ...values) {
    if (name === "message") byteCount += values[0].byteLength;
    return super.emit(name, ...values);
  }
}
const viewer = await cluster.connectClient("viewer", { WebSocket: CountingWebSocket });
const auctioneer = await cluster.connectClient("auctioneer");
const market = await findObject(viewer, "container");
await callAction(auctioneer, "start_auction", market.id);
if (!IS_CONTROL) {
  viewer.inspect(market);
  await waitUntil("the inspection has the listings", () => viewer.inspection?.contents.length === 50);
}
const startTime = performance.now();
for (let index = 0; index < 200; ++index) await Promise.all([callAction(auctioneer, "raise_prices", market.id), sleep(100)]);
const kilobytesPerSecond = Math.round(byteCount / (performance.now() - startTime));
console.log({ kilobytesPerSecond });
// The limit's burst of 180 kB is renewed once per second.
expectAtMost("the mean downlink in kB/s", kilobytesPerSecond, 500);
