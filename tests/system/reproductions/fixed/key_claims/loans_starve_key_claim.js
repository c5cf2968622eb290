// While distant handlers keep borrowing a player, the key claim of an item that it holds gets no outcome.
// The links between servers have a round trip of 40 ms. --control omits the borrowing.
import { IS_CONTROL, callAction, expectEqual, pollCondition, teleportPlayer } from "../../harness/index.js";
import { startProxiedCluster } from "../../harness/latency.js";

const { cluster, setRoundTrips } = await startProxiedCluster({
  shardCount: 2,
  tables: '[types.character]\nfields.vote_count = { type = "integer" }\n[types.phone]\nkind = "item"',
  script: `
nimbara.define_action("vote", function(_, mayor) mayor.fields.vote_count = mayor.fields.vote_count + 1 end)
nimbara.define_action("buy_phone", function(player, number) nimbara.claim_key(nimbara.mint_item(player, "phone"), number) end)
nimbara.on_key_claim(function(_, number) nimbara.emit_event("outcome", number, {channel = "*"}) end)`,
});
const [mayor, ...voters] = await cluster.connectClients("mayor", "first", "second", "third");
await Promise.all(voters.map((client) => teleportPlayer(client, 1700, 1700)));
const numbers = [];
voters[0].onEvent("outcome", (number) => numbers.push(number));
setRoundTrips(() => 40);

for (const voter of IS_CONTROL ? [] : voters) {
  await callAction(voter, "vote", mayor.self.id);
  (async () => {
    for (;;) await voter.actions.call("vote", mayor.self.id);
  })();
}
for (const number of ["555-0001", "555-0002", "555-0003"]) {
  await callAction(mayor, "buy_phone", number);
  expectEqual(`whether the claim of ${number} has an outcome after 20 s`, await pollCondition(() => numbers.includes(number), 20_000), true);
}
