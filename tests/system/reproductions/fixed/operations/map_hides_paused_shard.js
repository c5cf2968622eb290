// While shard 1 is paused, the map shows no warning. With --rates, it shows a negative rate. --control omits the pause.
// Variants: --rates
import { Cluster, IS_CONTROL, expectEqual, hasOption, pollCondition, waitUntil } from "../../harness/index.js";
import { openMapPage } from "../../harness/pages.js";

const cluster = await Cluster.start({ shardCount: 2, tables: Array.from({ length: 20 }, (_, index) =>
  `[placements.walker${index}]\ntype = "npc_pedestrian"\nposition_m = [1800, 500]\nroute = { speed_mps = 1, wander_radius_m = 20 }\n`).join("") });
await waitUntil("shard 1 has saved 200 changes", async () => (await cluster.fetchStatus(1)).state_change_count > 200);
const page = await openMapPage(cluster);
await page.locator("#totals").evaluate((totals) => {
  new globalThis.MutationObserver(() => (globalThis.hasNegativeRate ||= /-[1-9]/.test(totals.textContent))).observe(totals, { childList: true });
});
// An election in shard 0 suppresses the rates.
let stableTrialCount = 0;
for (let trial = 0; trial < (IS_CONTROL ? 1 : 10) && stableTrialCount < 2; ++trial) {
  const { term } = await cluster.fetchStatus(0);
  await page.locator("#replicas tr").nth(5).waitFor();
  if (!IS_CONTROL) cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
  if (hasOption("--rates")) {
    expectEqual("whether a rate is negative", await pollCondition(() => page.evaluate(() => globalThis.hasNegativeRate), 8000), false);
  } else {
    const warning = page.locator("#notice, .warning, .failure", { hasText: /(shard|district) 1/i }).first();
    expectEqual("whether a warning names shard 1", await pollCondition(() => warning.isVisible(), 8000), !IS_CONTROL);
  }
  cluster.sendSignal(cluster.listReplicaNames(1), "SIGCONT");
  if ((await cluster.fetchStatus(0)).term === term) ++stableTrialCount;
}
