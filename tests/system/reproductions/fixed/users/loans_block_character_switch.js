// While distant handlers keep borrowing a user's online character, a login with another character waits over 8 s for the end of that
// session. The links between servers have a round trip of 40 ms. --control omits the borrowing.
import { createCharacter } from "@nimbara/client";
import { IS_CONTROL, callAction, expectAtMost, teleportPlayer } from "../../harness/index.js";
import { startProxiedCluster } from "../../harness/latency.js";
import { awaitLogin } from "../../harness/user_characters.js";

const { cluster, setRoundTrips } = await startProxiedCluster({
  shardCount: 2,
  tables: '[players]\nmax_character_count = 2\n[types.character]\nfields.vote_count = { type = "integer" }',
  script: 'nimbara.define_action("vote", function(_, mayor) mayor.fields.vote_count = mayor.fields.vote_count + 1 end)',
});
const options = { gateways: cluster.gateways, token: cluster.makeToken("ada") };
const [mayor, clerk] = [(await createCharacter(options, "Mayor")).id, (await createCharacter(options, "Clerk")).id];
const voters = await cluster.connectClients("first", "second", "third", "fourth");
await Promise.all(voters.map((client) => teleportPlayer(client, 1700, 1700)));
await cluster.connectClient("ada", { character: mayor });
setRoundTrips(() => 40);

for (const voter of IS_CONTROL ? [] : voters) {
  (async () => {
    for (;;) await callAction(voter, "vote", mayor);
  })();
}
// A revocation succeeds if it happens to arrive between two loans.
for (let count = 0; count < 10; ++count) {
  const startTime = performance.now();
  await awaitLogin(cluster.startClient("ada", { character: clerk }));
  expectAtMost("the duration of the further login in ms", Math.round(performance.now() - startTime), 8000);
  await cluster.connectClient("ada", { character: mayor });
  await callAction(voters[0], "vote", mayor);
}
