// 40 players have travelled from district 0 through district 1 to district 3. District 1 stops. An invoke that pays
// them needs only districts 0 and 3, but ends as UNAVAILABLE after 1 s if another operation is queued behind it.
// In --control no operation follows it.
import { Cluster, IS_CONTROL, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";

const script = `nimbara.define_action("pay_winners", function(_, players)
  for _, player in ipairs(players) do nimbara.mint_money(player, 100) end
end, { is_privileged = true })`;
const cluster = await Cluster.start({ shardCount: 4, hasConsole: true, script });
const names = Array.from({ length: 40 }, (_, index) => `player${index}`);
const players = await cluster.connectClients(...names);
for (const [x, y, shard] of [[100, 1900, 1], [1900, 1900, 3]]) {
  await Promise.all(players.map((player) => teleportPlayer(player, x, y)));
  for (const name of names) await cluster.waitUntilConsoleShowsShard(name, shard);
}
await cluster.requireApi("announce", { text: "The console logs in" });
await cluster.stopProcesses(cluster.listReplicaNames(1));
await sleep(7000); // An outage counts after 5 s.

const startTime = performance.now();
const invoke = cluster.callApi("invoke", { action: "pay_winners", arguments: players.map(({ self }) => ({ object: String(self.id) })) }, { "Idempotency-Key": "pay-1" });
await sleep(200);
if (!IS_CONTROL) cluster.callApi("announce", { text: "Congratulations" });
const { status, body } = await invoke;
console.log({ status, body, durationMs: Math.round(performance.now() - startTime) });
expectEqual("the result of the invoke", body.result, "OK");
