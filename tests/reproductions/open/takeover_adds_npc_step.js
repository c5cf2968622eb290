// After a takeover, an NPC has taken one step more than a player of its node. --control ends each node with
// SIGTERM, so that a handoff replaces the takeover.
import { Cluster, IS_CONTROL, expectAtMost, findObject, sleep, waitUntil } from "../harness/index.js";

const cluster = await Cluster.start({ nodeCount: 2,
  tables: '[placements.walker]\ntype = "npc_pedestrian"\nposition_m = [50, 55]\nroute = { speed_mps = 0.1, waypoints_m = [[900, 55]] }' });
const client = await cluster.connectClient("ada");
const npc = await findObject(client, "npc_pedestrian");
client.move({ x: 0.1, y: 0 });
let tickOffsets = [];
client.on("frame", () => tickOffsets.push(npc.tick - client.self.tick));
async function measureTickOffset() {
  const startTick = client.self.tick;
  await waitUntil("the player has taken 5 steps", () => client.self.tick >= startTick + 5);
  tickOffsets = [];
  await waitUntil("10 frames have arrived", () => tickOffsets.length >= 10);
  return Math.min(...tickOffsets);
}
for (let trial = 0; trial < (IS_CONTROL ? 8 : 200); ++trial) {
  const ownerName = await waitUntil("both nodes have joined", async () => {
    const { nodes, partitions } = await cluster.fetchStatus();
    const owner = partitions?.find(({ player_count }) => player_count > 0)?.partition.session;
    return nodes?.length === 2 && nodes.find(({ session }) => session === owner)?.node_name;
  });
  const previousOffset = await measureTickOffset();
  await sleep((7 * trial) % 50); // Varies the time within the slot.
  await cluster.stopProcesses(ownerName, IS_CONTROL ? "SIGTERM" : "SIGKILL");
  expectAtMost("the number of steps that the NPC has gained", (await measureTickOffset()) - previousOffset, 0);
  cluster.startProcesses(ownerName);
}
