// The map compares every shard's log indexes with that of shard 0, so it shows the healthy followers of shard 1 as
// behind. With --takeover, it highlights no takeover in shard 1. --control has one shard.
// Variants: --takeover
import { Cluster, IS_CONTROL, expectEqual, hasOption, pollCondition, waitUntil } from "../../harness/index.js";
import { openMapPage } from "../../harness/pages.js";

const shard = IS_CONTROL ? 0 : 1;
const cluster = await Cluster.start({ shardCount: shard + 1, nodeCount: 2 * (shard + 1) });
if (!IS_CONTROL) {
  await cluster.stopProcesses(["node-1", "node-3"]);
  await waitUntil("the log of shard 0 is 400 entries longer than that of shard 1", async () => {
    const [first, second] = await cluster.fetchStatuses();
    return first?.applied_index - second?.applied_index > 400;
  }, 300_000);
  cluster.startProcesses(["node-1", "node-3"]);
}
const page = await openMapPage(cluster);
if (hasOption("--takeover")) {
  await page.evaluate(() => {
    const canvas = globalThis.document.getElementById("map");
    const context = canvas.getContext("2d");
    const strokeRectangle = context.strokeRect.bind(context);
    context.strokeRect = (left, top, width, height) => {
      globalThis.hasEasternHighlight ||= context.strokeStyle === "#ff4d4d" && left + width > 0.6 * canvas.clientWidth;
      strokeRectangle(left, top, width, height);
    };
  });
  const { nodes, partitions } = await waitUntil(`shard ${shard} has 2 nodes and a partition`, async () => {
    const status = await cluster.fetchStatus(shard);
    return status.nodes?.length >= 2 && status.partitions?.length > 0 && status;
  });
  const ownerName = nodes.find(({ session }) => session === partitions.at(-1).partition.session).node_name;
  const ownerRow = page.locator("#nodes tr", { hasText: ownerName }).first();
  await ownerRow.waitFor();
  await cluster.stopProcesses(ownerName);
  await ownerRow.waitFor({ state: "detached" });
  expectEqual("whether the takeover is highlighted", await pollCondition(() => page.evaluate(() => globalThis.hasEasternHighlight), 3000), true);
} else {
  const areFollowersCurrent = async () => {
    const rows = (await page.locator("#replicas tr").allTextContents()).filter((row) => cluster.getShardAddresses(shard).some((address) => row.includes(address)));
    return rows.filter((row) => row.endsWith("follower")).length === 2;
  };
  expectEqual(`whether the followers of shard ${shard} are shown without a lag`, await pollCondition(areFollowersCurrent, 3000), true);
}
