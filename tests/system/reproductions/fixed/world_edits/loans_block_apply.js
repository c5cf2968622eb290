// While distant handlers keep borrowing a player, `apply` of an edit of the type `character` times out, although each loan returns
// within 0.3 s. The links between servers have a round trip of 40 ms. --control omits the borrowing.
import { IS_CONTROL, callAction, expectEqual, makeWorldFile, runCommand, teleportPlayer } from "../../harness/index.js";
import { startProxiedCluster } from "../../harness/latency.js";

const makeTables = (visibility) => `[types.character]\nfields.vote_count = { type = "integer", visibility = "${visibility}" }`;
const { cluster, setRoundTrips } = await startProxiedCluster({
  shardCount: 2,
  tables: makeTables("server"),
  script: 'nimbara.define_action("vote", function(_, mayor) mayor.fields.vote_count = mayor.fields.vote_count + 1 end)',
});
const [mayor, ...voters] = await cluster.connectClients("mayor", "first", "second", "third", "fourth");
await Promise.all(voters.map((client) => teleportPlayer(client, 1700, 1700)));
await callAction(voters[0], "vote", mayor.self.id);
setRoundTrips(() => 40);

for (const voter of IS_CONTROL ? [] : voters) {
  (async () => {
    for (;;) await callAction(voter, "vote", mayor.self.id);
  })();
}
// An edit completes if the node happens to report its progress between two loans.
for (let index = 0; index < 8; ++index) {
  await callAction(voters[0], "vote", mayor.self.id);
  cluster.writeFiles({ "world.toml": makeWorldFile(makeTables(index % 2 ? "server" : "public")) });
  const { exitCode, stderr } = await runCommand("apply", cluster.directory, "--timeout", 15);
  expectEqual("the error of apply", exitCode === 0 ? "" : stderr, "");
}
