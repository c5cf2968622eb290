// The timers of 15,000 objects become due together, and each reads one default page of an index. The node polls every waiting
// handler at each reply and repeats every unanswered query, so it falls ever further behind: no timer completes, and a
// bystander's action gets no result. With --key each timer calls find_by_key instead, and with --record it reads a dormant record
// of its own. --control omits that request.
// Variants: --key --record
// Needs an idle machine.
import { Cluster, IS_CONTROL, callAction, expectAtMost, hasOption, requireCommand, sleep } from "../../harness/index.js";
import { readMemoryMib, trackInputDelay } from "../../harness/measurements.js";

const request = hasOption("--key") ? 'nimbara.find_by_key("owner:" .. sign.id)'
  : hasOption("--record") ? "local price = sign.fields.listing.fields.price" : 'nimbara.query_index("listing", "by_price")';
const cluster = await Cluster.start({
  tables: `[types.listing]\nkind = "record"\nfields.price = { type = "integer" }\nindexes.by_price = { fields = ["price"] }
[types.sign]\nkind = "prop"\nfields.is_refreshed = { type = "boolean" }\nfields.listing = { type = "object" }`,
  script: `
nimbara.define_action("create_listings", function()
  for price = 1, 100 do nimbara.create_object("listing", {fields = {price = price}}) end
end)
nimbara.define_action("create_signs", function(_, due_time)
  for _ = 1, 500 do
    local sign = nimbara.create_object("sign", {position = {x = 200 + math.random(700), y = 200 + math.random(700)}})
    ${hasOption("--record") ? 'sign.fields.listing = nimbara.create_object("listing")' : ""}
    nimbara.set_timer(sign, "refresh", math.max(0, due_time - nimbara.get_time()), {clock = "wall"})
  end
end)
nimbara.on_timer("refresh", function(sign)
  ${IS_CONTROL ? "" : request}
  sign.fields.is_refreshed = true
end)`,
});
const builder = await cluster.connectClient("builder", { claims: { privileged: true } });
const getMaxDelayMs = trackInputDelay(await cluster.connectClient("bystander"));
await callAction(builder, "create_listings");
const dueTimeMs = Date.now() + 6000;
for (let index = 0; index < 30; ++index) await callAction(builder, "create_signs", dueTimeMs / 1000);
await sleep(dueTimeMs + 1000 * Number(process.env.DURATION_S ?? 30) - Date.now());
console.log(await requireCommand("profile", cluster.directory));
console.log({ leaderMib: readMemoryMib(cluster, await cluster.findLeaderName()), nodeMib: readMemoryMib(cluster, "node-0") });
expectAtMost("the bystander's longest wait in ms", getMaxDelayMs(), 5000);
