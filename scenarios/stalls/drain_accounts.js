// Measures the drain of a node that owns ACCOUNT_COUNT accounts with timers, and a player's longest wait meanwhile.
// Usage: ACCOUNT_COUNT=500000 node tests/system/reproductions/run.js scenarios/stalls/drain_accounts.js
import { callAction, Cluster, expectAtMost, sleep } from "../../tests/system/reproductions/harness/index.js";

const accountCount = Number(process.env.ACCOUNT_COUNT ?? 500_000);
const batchSize = 500;
const cluster = await Cluster.start({
  script: `
nimbara.on_timer("rent", function() end)
nimbara.define_action("open_accounts", function()
  for _ = 1, ${batchSize} do nimbara.set_timer(nimbara.create_object("account"), "rent", 86400) end
end)`,
});
const client = await cluster.connectClient("banker", { claims: { privileged: true } });
for (let count = 0; count < accountCount; count += 4 * batchSize) {
  await Promise.all(Array.from({ length: 4 }, () => callAction(client, "open_accounts")));
}
cluster.commandLines.set("successor", ["simulate", ...cluster.getAccessOptions(0, "simulation")]);
const startTime = performance.now();
cluster.sendSignal("node-0", "SIGTERM");
cluster.startProcesses("successor");
let longestWaitMs = 0;
while (cluster.isRunning("node-0")) {
  const sendTime = performance.now();
  await callAction(client, "ping");
  longestWaitMs = Math.max(longestWaitMs, performance.now() - sendTime);
  await sleep(37);
}
const durationS = (performance.now() - startTime) / 1000;
console.log(`${accountCount} accounts: the drain took ${durationS.toFixed(1)} s, and an action at most ${longestWaitMs.toFixed(0)} ms`);
expectAtMost("the drain's duration in seconds", durationS, 1 + accountCount / 26_500);
