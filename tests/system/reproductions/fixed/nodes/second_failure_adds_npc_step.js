// A free NPC gains a step if its node fails together with the leader, as in the crash of their host. With --successor
// its successor fails before its first step. --control omits the second failure.
// Variants: --successor
// Takes about 260 s.
import { IS_CONTROL, callAction, expectEqual, hasOption, sleep, waitUntil } from "../../harness/index.js";
import { startNpcPair } from "../../harness/npc_steps.js";

const { cluster, client, measureLead } = await startNpcPair(3);
const initialLead = await measureLead();
for (let trial = 0; trial < (IS_CONTROL ? 15 : 100); ++trial) {
  const ownerName = await waitUntil("all nodes have joined", async () => {
    const { nodes, partitions } = await cluster.fetchStatus();
    const owner = partitions?.find(({ player_count }) => player_count > 0)?.partition.session;
    return nodes?.length === 3 && nodes.find(({ session }) => session === owner)?.node_name;
  });
  const names = IS_CONTROL || hasOption("--successor") ? [ownerName] : [ownerName, await cluster.findLeaderName()];
  const otherName = ["node-0", "node-1", "node-2"].filter((name) => name !== ownerName)[trial % 2];
  const successorNames = hasOption("--successor") && !IS_CONTROL ? [otherName] : [];
  await sleep((7 * trial) % 50); // Varies the time within the slot.
  cluster.sendSignal(successorNames, "SIGSTOP");
  await cluster.stopProcesses(names);
  await sleep(100);
  await cluster.stopProcesses(successorNames);
  await callAction(client, "ping");
  await sleep(200);
  expectEqual("the number of steps that the free NPC has gained", (await measureLead()) - initialLead, 0);
  cluster.startProcesses([...names, ...successorNames]);
  await cluster.waitForVoters(0, 3);
}
