// Every link of the leader is reset each 150 ms, and input waits over 5 s. With --black-hole, those links instead lose
// every packet above 1,400 bytes, while a player saves 3 kB twice a second. --clients spares the links between replicas.
// Variants: --black-hole --clients
// Needs an idle machine.
import { expectAtMost, sleep } from "../../harness/index.js";
import { isReplica, startProxiedCluster } from "../../harness/latency.js";
import { trackInputDelay } from "../../harness/measurements.js";

const { cluster, links } = await startProxiedCluster({ nodeCount: 2, gatewayCount: 2, tables: '[types.character]\nfields.text = { type = "text" }', script: `
nimbara.define_action("write", function(player)
  local words = {}
  for index = 1, 190 do words[index] = string.format("%016x", math.random(0, math.maxinteger)) end
  player.fields.text = table.concat(words)
end)` });
const [ada, writer] = await cluster.connectClients("ada", "writer");
await cluster.waitForVoters(0, 3);
await sleep(3000); // The followers use their shortest timeout after 2 s.
const leaderName = await cluster.findLeaderName();
const proxies = links.filter(({ source, target }) => [source, target].includes(leaderName) && !(process.argv.includes("--clients") && isReplica(source)))
  .map(({ proxy }) => proxy);

const getMaxDelayMs = trackInputDelay(ada);
setInterval(() => writer.actions.call("write").catch(() => {}), 500);
if (process.argv.includes("--black-hole")) for (const proxy of proxies) proxy.maxChunkByteCount = 1400;
else setInterval(() => proxies.forEach((proxy) => proxy.resetConnections()), 150);
await sleep(15_000);
const delayMs = getMaxDelayMs();
console.log({ delayMs, leaderName, term: (await cluster.fetchStatus()).term });
expectAtMost("the player's longest wait in ms", delayMs, 5000);
