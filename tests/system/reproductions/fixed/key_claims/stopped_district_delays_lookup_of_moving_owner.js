// Players in districts 1 and 2 keep paying into one account, which moves between them. While district 3 is paused, a lookup of its key
// takes over 5 s, because it ends only if one of its reads, a second apart, meets the account outside a transit. The round trip
// between districts is 150 ms. --control omits the pause.
// Needs an idle machine.
import { IS_CONTROL, callAction, expectAtMost, teleportPlayer } from "../../harness/index.js";
import { getProcessIndex, isReplica, startProxiedCluster } from "../../harness/latency.js";

const { cluster, setRoundTrips } = await startProxiedCluster({
  shardCount: 4,
  tables: '[placements]\nbank = { type = "account", unique_key = "bank" }',
  script: `
nimbara.define_action("find_bank", function() return nimbara.find_by_key("bank") end)
nimbara.define_action("pay_interest", function(_, bank) nimbara.mint_money(bank, 1) end)`,
});
const [ada, ...payers] = await cluster.connectClients("ada", "first", "second", "third", "fourth");
await Promise.all(payers.map((payer, index) => (index % 2 ? teleportPlayer(payer, 300, 1700) : teleportPlayer(payer, 1700, 300))));
const bank = await callAction(ada, "find_bank");
const getShard = (name) => (isReplica(name) ? Math.floor(getProcessIndex(name) / 3) : getProcessIndex(name));
setRoundTrips((source, target) => (source.startsWith("gateway") || getShard(source) === getShard(target) ? 0 : 150));
await Promise.all(payers.map((payer) => callAction(payer, "pay_interest", bank)));

if (!IS_CONTROL) cluster.sendSignal(cluster.listReplicaNames(3), "SIGSTOP");
payers.forEach(async (payer) => {
  for (;;) await payer.actions.call("pay_interest", bank);
});
for (let count = 0; count < (IS_CONTROL ? 30 : 150); ++count) {
  const startTime = performance.now();
  await ada.actions.call("find_bank");
  expectAtMost("the duration of the lookup in ms", Math.round(performance.now() - startTime), 5000);
}
