// The map gives nodes of different shards nearly equal colours. With --takeover, it names a failed node by its session.
// With --outage, it says "No live data" while one shard of four is down.
// Variants: --takeover --outage
import { Cluster, expectEqual, hasOption } from "../../harness/index.js";
import { openMapPage } from "../../harness/pages.js";

const cluster = await Cluster.start(hasOption("--takeover") ? { nodeCount: 2 } : { shardCount: 4, nodeCount: hasOption("--outage") ? 4 : 8 });
const page = await openMapPage(cluster);
if (hasOption("--takeover")) {
  await cluster.stopProcesses("node-1");
  const text = await page.locator("#events li", { hasText: /disconnected/i }).first().textContent();
  expectEqual(`whether "${text}" names the node`, text.includes("node 'node-1' disconnected"), true);
} else if (hasOption("--outage")) {
  await cluster.stopProcesses(cluster.listReplicaNames(3));
  const text = await page.locator("#notice", { hasText: "for shard 3" }).textContent();
  expectEqual("the notice", text, "No leader answers for shard 3. The rest of the map is live.");
} else {
  await page.locator("#nodes i").nth(7).waitFor();
  const colors = await page.locator("#nodes").evaluate((table) => [...table.querySelectorAll("i")].map(({ style }) => style.background.match(/\d+/g)));
  const isSimilar = (first, second) => first.every((channel, index) => Math.abs(channel - second[index]) < 40);
  expectEqual("the colours that resemble an earlier one", colors.filter((color, index) => colors.slice(0, index).some((other) => isSimilar(color, other))), []);
}
