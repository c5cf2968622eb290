// Players in four districts keep using one account, with a round trip of 30 ms between servers, so the account keeps changing its
// node. It claims a key, which find_by_key soon returns. on_key_claim never runs while the use lasts, because each node gives the
// account up before shard 0's answer arrives. --control has all players in one district.
import { IS_CONTROL, callAction, expectEqual, pollCondition, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { startProxiedCluster } from "../../harness/latency.js";

const { cluster, setRoundTrips } = await startProxiedCluster({ shardCount: 4, tables: `
[types.company]
kind = "account"
fields.has_outcome = { type = "boolean" }`, script: `
nimbara.define_action("found_company", function() return nimbara.create_object("company") end)
nimbara.define_action("work", function(_, company)
  nimbara.mint_money(company, 1)
  return company.fields.has_outcome
end)
nimbara.define_action("register", function(_, company) nimbara.claim_key(company, "company:acme") end)
nimbara.define_action("find_company", function() return nimbara.find_by_key("company:acme") end)
nimbara.on_key_claim(function(company) company.fields.has_outcome = true end)` });
const [owner, ...workers] = await cluster.connectClients("owner", ...Array.from({ length: 12 }, (_, index) => `worker${index}`));
await Promise.all(workers.map((worker, index) =>
  teleportPlayer(worker, IS_CONTROL || index % 2 ? 1700 : 300, IS_CONTROL || index % 4 < 2 ? 300 : 1700)));
const company = await callAction(owner, "found_company");
setRoundTrips(() => 30);
let hasOutcome = false;
workers.forEach(async (worker) => {
  for (; ; await sleep(100 * Math.random())) if ((await worker.actions.call("work", company).catch(() => ({}))).detail) hasOutcome = true;
});
await sleep(1000);
await callAction(owner, "register", company);
await waitUntil("the key is granted", () => callAction(owner, "find_company"));
expectEqual("whether on_key_claim has run 10 s after the grant", await pollCondition(() => hasOutcome, 10_000), true);
