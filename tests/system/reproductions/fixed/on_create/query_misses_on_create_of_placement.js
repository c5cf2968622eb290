// Placed records get their price in on_create. After `apply` has exited, a query lists them with the default price, and keeps doing so,
// since a query wakes no dormant object. In --control an earlier handler has read each record.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: `
[types.listing]
kind = "record"
fields.price = { type = "integer" }
indexes.by_price = { fields = ["price"] }
[placements.guitar]
type = "listing"
unique_key = "guitar"`, script: `
nimbara.on_create("listing", function(listing) listing.fields.price = 90 end)
nimbara.define_action("get_price", function() return nimbara.find_by_key("guitar").fields.price end)
nimbara.define_action("count_listings", function(_, price) return #nimbara.query_index("listing", "by_price", {equal = {price = price}}) end)` });
const ada = await cluster.connectClient("ada");
if (IS_CONTROL) await callAction(ada, "get_price");
await sleep(3000);
const listingCount = await callAction(ada, "count_listings", 90);
expectEqual("the number of listings with the price that the record has", { listingCount, price: await callAction(ada, "get_price") }, { listingCount: 1, price: 90 });
