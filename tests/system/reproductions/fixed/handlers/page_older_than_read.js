// Without a fault, a handler reads an object and then calls query_index. The page lacks a change that the handler has
// just read, because the rerun reads the present object but reuses the page of the first run. Each bid increments the
// auction's bid_count and creates a record in one transaction. --control sends no bid while a query waits.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: `
[types.auction]
kind = "account"
fields.bid_count = { type = "integer" }
[types.bid]
kind = "record"
fields.number = { type = "integer" }
indexes.by_number = { fields = ["number"] }
[placements.auction]
type = "auction"
unique_key = "auction"`, script: `
nimbara.define_action("bid", function()
  local auction = nimbara.find_by_key("auction")
  auction.fields.bid_count = auction.fields.bid_count + 1
  nimbara.create_object("bid", {fields = {number = auction.fields.bid_count}})
end)
nimbara.define_action("find_last_bid", function()
  local bid_count = nimbara.find_by_key("auction").fields.bid_count
  local entries = nimbara.query_index("bid", "by_number", {is_descending = true, limit = 1})
  return {bid_count = bid_count, last_number = entries[1].fields.number}
end)` });
const [seller, ...bidders] = await cluster.connectClients("seller", ...Array.from({ length: 20 }, (_, index) => `bidder${index}`));
const placeBids = () => Promise.all(bidders.map((bidder, index) => sleep(index / 2).then(() => callAction(bidder, "bid"))));
await placeBids();
const wrongAnswers = [];
for (let round = 0; round < 60; ++round) {
  const answer = callAction(seller, "find_last_bid");
  if (IS_CONTROL) await answer;
  await placeBids();
  const { bid_count, last_number } = await answer;
  if (last_number < bid_count) wrongAnswers.push({ bid_count, last_number });
  await sleep(100);
}
console.log(`${wrongAnswers.length} of 60 answers are wrong`);
expectEqual("the first answer whose page lacks a bid that the handler has read", wrongAnswers[0], undefined);
