// While district 1 is paused, 4,400 timers in district 0 each look up another key of that district. They fill the node's limit of
// background lookups, so a timer's lookup of a key in district 0 waits for the whole outage. --control looks up one key 4,400 times.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, tables: `
[types.phone]
kind = "record"
[placements]
bank = { type = "vehicle", position_m = [60, 60], unique_key = "bank" }`, script: `
nimbara.define_action("create_phones", function(_, batch)
  for index = 1, 200 do nimbara.claim_key(nimbara.create_object("phone"), batch .. ":" .. index) end
end)
nimbara.define_action("has_key", function(_, key) return nimbara.find_by_key(key) ~= nil end)
nimbara.define_action("start_lookups", function(_, batch)
  for index = 1, 200 do
    nimbara.set_timer(nimbara.create_object("phone"), "look_up", 0, {arguments = {key = ${IS_CONTROL ? '"0:1"' : 'batch .. ":" .. index'}}})
  end
end)
nimbara.define_action("start_lookup", function(player) nimbara.set_timer(player, "look_up", 0, {arguments = {key = "free", is_paid = true}}) end)
nimbara.on_timer("look_up", function(object, lookup)
  nimbara.find_by_key(lookup.key)
  if lookup.is_paid then nimbara.mint_money(object, 1) end
end)` });
const BATCH_COUNT = 22;
const [ada, bob] = await Promise.all(["ada", "bob"].map((account) => cluster.connectClient(account, { claims: { privileged: true } })));
await teleportPlayer(bob, 1700, 1700);
await waitUntil("bob is in district 1", async () => Number((await cluster.fetchStatus(1)).object_count) > 0);
for (let batch = 0; batch < BATCH_COUNT; ++batch) await callAction(bob, "create_phones", batch);
await waitUntil("the last key is claimed", () => callAction(ada, "has_key", `${BATCH_COUNT - 1}:200`));

cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
for (let batch = 0; batch < BATCH_COUNT; ++batch) await callAction(ada, "start_lookups", batch);
await sleep(2000);
await callAction(ada, "start_lookup");
expectEqual("whether the lookup that needs only district 0 has ended", await pollCondition(() => ada.privateState.balance > 500, 15_000), true);
