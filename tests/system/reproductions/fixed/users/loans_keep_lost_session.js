// While distant handlers keep borrowing a character whose client has vanished, it stays online, although each loan returns within
// 0.3 s. The links between servers have a round trip of 40 ms. --control omits the borrowing.
// Takes about 70 s.
import { IS_CONTROL, callAction, expectEqual, pollCondition, teleportPlayer, waitUntil } from "../../harness/index.js";
import { startProxiedCluster } from "../../harness/latency.js";

const { cluster, setRoundTrips } = await startProxiedCluster({
  shardCount: 2,
  tables: '[types.character]\nfields.vote_count = { type = "integer" }',
  script: 'nimbara.define_action("vote", function(_, mayor) mayor.fields.vote_count = mayor.fields.vote_count + 1 end)',
});
const [observer, ...others] = await cluster.connectClients("observer", "mayor0", "mayor1", "mayor2", ...Array.from({ length: 12 }, (_, index) => `voter${index}`));
const [mayors, voters] = [others.slice(0, 3), others.slice(3)];
const ids = mayors.map((mayor) => mayor.self.id);
await Promise.all(voters.map((client) => teleportPlayer(client, 1700, 1700)));
await waitUntil("the observer sees the characters", () => ids.every((id) => observer.objects.has(id)));
setRoundTrips(() => 40);

// There are three, because a session does expire if a step happens to end between two loans.
for (const [index, voter] of (IS_CONTROL ? [] : voters).entries()) {
  (async () => {
    for (;;) await callAction(voter, "vote", ids[index % ids.length]);
  })();
}
for (const mayor of mayors) mayor.abortSession();
const countOnline = () => ids.filter((id) => observer.objects.has(id)).length;
await pollCondition(() => countOnline() === 0, 60_000);
expectEqual("the number of online characters after 60 s without a client", countOnline(), 0);
