// The stepping threads of a player's successive owners spin. Each is replaced within 5 s.
// In --control the threads block without using a CPU. A preloaded signal handler causes either fault.
// Needs an idle machine.
import { execFileSync } from "node:child_process";
import { Cluster, IS_CONTROL, callAction, expectAtMost, sleep, waitUntil } from "../../harness/index.js";

const NODE_COUNT = 4;
const HANDLER_SOURCE = `#include <signal.h>
#include <unistd.h>
static void hang_thread(int signal_number) { for (;;) ${IS_CONTROL ? "pause()" : ""}; }
__attribute__((constructor)) static void install_handler(void) { signal(SIGUSR2, hang_thread); }`;

const cluster = await Cluster.start({ nodeCount: NODE_COUNT, configureProcesses({ directory, environments }) {
  execFileSync("cc", ["-shared", "-fPIC", "-xc", "-", "-o", `${directory}/hang.so`], { input: HANDLER_SOURCE });
  for (let index = 0; index < NODE_COUNT; ++index) environments.set(`node-${index}`, { LD_PRELOAD: `${directory}/hang.so` });
} });
const client = await cluster.connectClient("ada");
// A leader change ends the timeout series, so more than 3 hangs may be needed.
for (let hangCount = 1; hangCount <= (IS_CONTROL ? 3 : 12); ++hangCount) {
  const { node_name: ownerName } = await waitUntil("a node simulates the player", async () => {
    const { nodes, partitions } = await cluster.fetchStatus();
    return nodes.find(({ session }) => session === partitions.find(({ player_count }) => player_count > 0)?.partition.session);
  });
  cluster.sendSignal(ownerName, "SIGUSR2");
  await sleep(100);
  const startTime = performance.now();
  await callAction(client, "ping");
  expectAtMost(`the wait after hang ${hangCount} in ms`, Math.round(performance.now() - startTime), 5000);
  await cluster.stopProcesses(ownerName);
  cluster.startProcesses(ownerName);
}
