// Cities whose links between servers have a constant delay.
import { Cluster } from "./index.js";

// Returns { cluster, links, setRoundTrips }. Each link is { source, target, proxy }, from a process to a replica.
// `setRoundTrips(getRoundTripMs)` gives each link the round trip `getRoundTripMs(source, target)`; they start with 0.
export async function startProxiedCluster({ configureProcesses, ...options }) {
  const links = [];
  const cluster = await Cluster.start({ ...options, configureProcesses: async (city) => {
    await configureProcesses?.(city);
    for (const source of [...city.commandLines.keys()].filter((name) => name !== "console")) {
      for (let shard = 0; shard < city.replicas.length / 3; ++shard) {
        const { proxies } = await city.addProxies(source, shard);
        proxies.forEach((proxy, index) => links.push({ source, target: `replica-${3 * shard + index}`, proxy }));
      }
    }
  } });
  const setRoundTrips = (getRoundTripMs) => {
    for (const { source, target, proxy } of links) proxy.delayMs = getRoundTripMs(source, target) / 2;
  };
  return { cluster, links, setRoundTrips };
}

export const getProcessIndex = (name) => Number(name.split("-")[1]);
export const isReplica = (name) => name.startsWith("replica");

export function cutLinks(links) {
  for (const { proxy } of links) for (const sender of [proxy.source, proxy.target]) proxy.blockSender(sender);
}

export function restoreLinks(links) {
  for (const { proxy } of links) proxy.unblockAll();
}
