// A LocalCity with one simulation node per shard, whose replicas have the addresses of allocateAddress.
import { requireCommand } from "../../support/process_group.js";
import { LocalCity } from "../../typescript/local_city.js";
import { allocateAddress } from "./cluster.js";

// The caller may edit the city's files before startCity.
export async function initializeCity(initOptions = [], { shardCount = 1 } = {}) {
  const city = new LocalCity();
  await requireCommand("init", city.directory, "--replicas", Array.from({ length: shardCount }, allocateAddress),
    "--shard-count", shardCount, "--simulation-node-count", shardCount, ...initOptions);
  return city;
}
