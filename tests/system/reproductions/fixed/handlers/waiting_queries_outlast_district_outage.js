// 12,000 objects of district 0 each query an index once per 30 s, which the city serves without delay. District 1 is paused for
// 30 s, so their handlers wait. When it returns, the replies saturate the node of district 0, which never catches up, and its
// players' actions get no result. --control omits the pause.
// Takes about 70 s.
// Needs an idle machine.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand, sleep } from "../../harness/index.js";
import { trackInputDelay } from "../../harness/measurements.js";

const cluster = await Cluster.start({
  shardCount: 2,
  tables: `[types.listing]\nkind = "record"\nfields.price = { type = "integer" }\nindexes.by_price = { fields = ["price"] }
[types.sign]\nkind = "prop"\nfields.listing_count = { type = "integer" }`,
  script: `
nimbara.define_action("create_listings", function()
  for price = 1, 100 do nimbara.create_object("listing", {fields = {price = price}}) end
end)
nimbara.define_action("create_signs", function()
  for _ = 1, 500 do
    local sign = nimbara.create_object("sign", {position = {x = 200 + math.random(400), y = 200 + math.random(1500)}})
    nimbara.set_timer(sign, "refresh", 30 * math.random(), {interval = 30})
  end
end)
nimbara.on_timer("refresh", function(sign) sign.fields.listing_count = #nimbara.query_index("listing", "by_price") end)`,
});
const builder = await cluster.connectClient("builder", { claims: { privileged: true } });
const getMaxDelayMs = trackInputDelay(await cluster.connectClient("bystander"));
await callAction(builder, "create_listings");
for (let index = 0; index < 24; ++index) await callAction(builder, "create_signs");
await sleep(3000);
const delaysMs = { before: getMaxDelayMs() };
if (!IS_CONTROL) cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
await sleep(30_000);
if (!IS_CONTROL) cluster.sendSignal(cluster.listReplicaNames(1), "SIGCONT");
delaysMs.duringOutage = getMaxDelayMs();
await sleep(1000 * Number(process.env.DURATION_S ?? 20));
getMaxDelayMs();
await sleep(8000);
delaysMs.afterOutage = getMaxDelayMs();
console.log(await requireCommand("profile", cluster.directory), "\n", delaysMs);
expectEqual("the periods in which the bystander waited over 5 s", Object.keys(delaysMs).filter((period) => delaysMs[period] > 5000), []);
