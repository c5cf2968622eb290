// Kills, pauses, partitions and delays one process at a time. An outage stops a whole shard or every process.
import { sleep } from "../audit/support.js";

const FAULT_DURATION_MS = 6000; // Above the 5 s limit, so a missing failover is a violation.

async function restartProcesses(cluster, names, signal) {
  await cluster.stopProcesses(names, signal);
  await sleep(500);
  cluster.startProcesses(names);
}

// `proxies` carry every link between the processes `names` and a replica, node or gateway.
const FAULTS = {
  kill: ({ cluster, names }) => restartProcesses(cluster, names, "SIGKILL"),
  terminate: ({ cluster, names }) => restartProcesses(cluster, names, "SIGTERM"),
  async pause({ cluster, names }) {
    cluster.sendSignal(names, "SIGSTOP");
    await sleep(FAULT_DURATION_MS);
    cluster.sendSignal(names, "SIGCONT");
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

const OUTAGE_NAMES = ["kill_shard", "pause_shard", "kill_all"];
export const FAULT_NAMES = Object.keys(FAULTS).flatMap((type) => ["node", "leader", "gateway"].map((role) => `${type}_${role}`))
  .concat("kill_console", OUTAGE_NAMES);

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

async function selectProcesses(cluster, role, shard, random) {
  const names = [...cluster.commandLines.keys()];
  if (role === "all") return names;
  if (role === "shard") return cluster.listReplicaNames(shard);
  return [role === "leader" ? await cluster.findLeaderName(shard) : random.drawElement(names.filter((name) => name.startsWith(role)))];
}

// Returns the fault's entry of the record, once every shard has all replicas again.
export async function injectFault(cluster, faultName, random) {
  const [type, role] = faultName.split("_");
  const shardCount = cluster.replicas.length / 3;
  const shard = random.drawInteger(0, 2) && random.drawInteger(0, shardCount); // Shard 0 has the queue and the imports.
  const names = await selectProcesses(cluster, role, shard, random);
  const startTime = performance.now();
  await FAULTS[type]({ cluster, names, random, proxies: cluster.links.filter((link) => link.names.includes(names[0])).map((link) => link.proxy) });
  const endTime = performance.now();
  for (let index = 0; index < shardCount; ++index) await cluster.waitForVoters(index, 3);
  return { faultName, name: names[0], startTime, endTime, isOutage: OUTAGE_NAMES.includes(faultName) };
}
