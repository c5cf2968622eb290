// After a takeover, a free NPC has taken one step more than a group that steps with the players. It compares positions,
// because ticks also count other batches. --control ends each node with SIGTERM, so that a handoff replaces the takeover.
import { IS_CONTROL, expectEqual, sleep, waitUntil } from "../../harness/index.js";
import { startNpcPair } from "../../harness/npc_steps.js";

const { cluster, measureLead } = await startNpcPair(2);
const initialLead = await measureLead();
for (let trial = 0; trial < 25; ++trial) {
  const ownerName = await waitUntil("both nodes have joined", async () => {
    const { nodes, partitions } = await cluster.fetchStatus();
    const owner = partitions?.find(({ player_count }) => player_count > 0)?.partition.session;
    return nodes?.length === 2 && nodes.find(({ session }) => session === owner)?.node_name;
  });
  await sleep((7 * trial) % 50); // Varies the time within the slot.
  if (!IS_CONTROL) cluster.sendSignal(ownerName, "SIGSTOP");
  await sleep(50);
  const login = cluster.connectClient(`guest${trial}`); // The failed node gets its grant.
  await sleep(100);
  await cluster.stopProcesses(ownerName, IS_CONTROL ? "SIGTERM" : "SIGKILL");
  await login;
  expectEqual("the number of steps by which the lead has changed", Math.abs((await measureLead()) - initialLead), 0);
  cluster.startProcesses(ownerName);
}
