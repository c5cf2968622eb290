// Kills, pauses, partitions and delays one process at a time.
import { sleep } from "../audit/support.js";

const FAULT_DURATION_MS = 6000; // Above the 5 s limit, so a missing failover is a violation.

async function restartProcess(cluster, name, signal) {
  await cluster.stopProcesses(name, signal);
  await sleep(500);
  cluster.startProcesses(name);
}

// `proxies` carry every link between the process `name` and a replica, node or gateway.
const FAULTS = {
  kill: ({ cluster, name }) => restartProcess(cluster, name, "SIGKILL"),
  terminate: ({ cluster, name }) => restartProcess(cluster, name, "SIGTERM"),
  async pause({ cluster, name }) {
    cluster.sendSignal(name, "SIGSTOP");
    await sleep(FAULT_DURATION_MS);
    cluster.sendSignal(name, "SIGCONT");
  },
  async partition({ proxies }) {
    for (const proxy of proxies) for (const sender of [proxy.source, proxy.target]) proxy.blockSender(sender);
    await sleep(FAULT_DURATION_MS);
    for (const proxy of proxies) proxy.unblockAll();
  },
  async delay({ proxies, random }) {
    for (const proxy of proxies) proxy.delayMs = random.drawFraction() < 0.5 ? 0 : 100 * random.drawFraction();
    await sleep(FAULT_DURATION_MS);
    for (const proxy of proxies) proxy.delayMs = 0;
  },
};

export const FAULT_NAMES = Object.keys(FAULTS).flatMap((type) => ["node", "leader", "gateway"].map((role) => `${type}_${role}`)).concat("kill_console");

// Call it before the processes start. Returns one link for each pair of a process and a replica.
export async function addLinkProxies(cluster) {
  const links = [];
  for (const source of cluster.commandLines.keys()) {
    if (source === "console") continue;
    for (let shard = 0; shard < cluster.replicas.length / 3; ++shard) {
      const { proxies } = await cluster.addProxies(source, shard);
      links.push(...cluster.listReplicaNames(shard).map((replica, index) => ({ names: [source, replica], proxy: proxies[index] })));
    }
  }
  return links;
}

// Sets the delay of the links between replicas of different shards.
export function delayShardLinks({ links }, delayMs) {
  const getShard = (name) => Math.floor(Number(name.replace("replica-", "")) / 3);
  for (const { names, proxy } of links) {
    if (names[0].startsWith("replica") && getShard(names[0]) !== getShard(names[1])) proxy.delayMs = delayMs;
  }
}

// Returns the fault's entry of the record, once its shard has all replicas again.
export async function injectFault(cluster, faultName, random) {
  const [type, role] = faultName.split("_");
  const shard = random.drawInteger(0, 2) && random.drawInteger(0, cluster.replicas.length / 3); // Shard 0 has the queue and the imports.
  const names = role === "leader" ? [await cluster.findLeaderName(shard)] : [...cluster.commandLines.keys()].filter((name) => name.startsWith(role));
  const name = random.drawElement(names);
  const startTime = performance.now();
  await FAULTS[type]({ cluster, name, random, proxies: cluster.links.filter((link) => link.names.includes(name)).map((link) => link.proxy) });
  const endTime = performance.now();
  await cluster.waitForVoters(shard, 3);
  return { faultName, name, startTime, endTime };
}
