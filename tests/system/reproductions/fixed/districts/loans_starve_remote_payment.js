// A player whom distant handlers keep borrowing can't pay a distant player: `remote_pay` ends as `unavailable` after 20 s, although it
// is the oldest request. The links between servers have a round trip of 20 ms. --control omits the borrowing.
import { IS_CONTROL, awaitResultCode, callAction, expectEqual, requireOk, teleportPlayer } from "../../harness/index.js";
import { startProxiedCluster } from "../../harness/latency.js";

const { cluster, setRoundTrips } = await startProxiedCluster({
  shardCount: 2,
  tables: '[types.character]\nfields.vote_count = { type = "integer" }',
  script: 'nimbara.define_action("vote", function(_, mayor) mayor.fields.vote_count = mayor.fields.vote_count + 1 end)',
});
const [mayor, ...others] = await cluster.connectClients("mayor", "first", "second", "third", "ada", "bob", "cyd");
await Promise.all(others.map((client) => teleportPlayer(client, 1700, 1700)));
const [voters, recipients] = [others.slice(0, 3), others.slice(3)];
setRoundTrips(() => 20);

for (const voter of IS_CONTROL ? [] : voters) {
  await callAction(voter, "vote", mayor.self.id);
  (async () => {
    for (;;) await voter.actions.call("vote", mayor.self.id);
  })();
}
await requireOk(mayor.actions.call("ping"));
for (const recipient of recipients) {
  expectEqual("the result of remote_pay", await awaitResultCode(mayor.actions.remotePay(recipient.self.id, 1)), "ok");
}
