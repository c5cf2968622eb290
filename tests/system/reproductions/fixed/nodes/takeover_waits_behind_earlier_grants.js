// Two nodes that receive 120 kB/s from the log join a node with one player and 6 MB of objects, which is killed 2 s later. The
// player's grant waits behind the handoffs that those nodes have yet to receive, and its input for over 5 s. --control has 20 MB/s.
// --small has 2 MB of objects.
// Variants: --small
import { Cluster, IS_CONTROL, callAction, expectAtMost, hasOption, sleep, startThrottlingProxy, waitUntil } from "../../harness/index.js";
import { countLogLines, trackInputDelay } from "../../harness/measurements.js";

const cluster = await Cluster.start({ tables: '[types.sign]\nkind = "prop"\nfields.text = { type = "text" }', script: `
nimbara.define_action("create_signs", function()
  for _ = 1, 100 do
    local words = {}
    for index = 1, 60 do words[index] = string.format("%016x", math.random(0, math.maxinteger)) end
    nimbara.create_object("sign", {position = {x = math.random(1900), y = math.random(1900)}, fields = {text = table.concat(words)}})
  end
end)` });
const player = await cluster.connectClient("player");
for (let index = 0; index < (hasOption("--small") ? 20 : 60); ++index) await callAction(player, "create_signs");
for (const name of ["node-1", "node-2"]) {
  const commandLine = ["simulate", "--name", name, "--shard", 0, ...cluster.getAccessOptions(0, "simulation")];
  for (const address of cluster.replicas) {
    const proxyAddress = await startThrottlingProxy(`ws://${address}`, IS_CONTROL ? 20_000_000 : 120_000);
    commandLine.push("--dial-override", address, proxyAddress.replace("ws://", ""));
  }
  cluster.commandLines.set(name, commandLine);
  cluster.startProcesses(name);
}
await waitUntil("the shard has three nodes", async () => (await cluster.fetchStatus()).nodes.length === 3);
await sleep(2000);
const getMaxDelayMs = trackInputDelay(player);
await cluster.stopProcesses("node-0");
await sleep(10_000);
const delayMs = getMaxDelayMs();
console.log({ delayMs, timeoutCount: countLogLines(cluster, /session \d+ timed out/) });
expectAtMost("the player's longest wait in ms", delayMs, 5000);
