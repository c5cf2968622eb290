// A console that restarts after a crash while one district is down answers `search` with status 503 for the whole outage,
// also for the players of a healthy district, as it does `spectate`. With --whole-city, the only shard is
// down, and the search no longer links to any history. --control omits the restart.
// Variants: --whole-city
import { Cluster, IS_CONTROL, expectEqual, hasOption, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const shardCount = hasOption("--whole-city") ? 1 : 2;
const cluster = await Cluster.start({ hasConsole: true, shardCount });
const [, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(bob, 1500, 50);
await cluster.waitUntilConsoleShowsShard("bob", shardCount - 1);
await cluster.waitForHistory(bob);
await cluster.stopProcesses(cluster.listReplicaNames(shardCount - 1));
if (!IS_CONTROL) {
  await cluster.stopProcesses("console");
  cluster.startProcesses("console");
}
await waitUntil("the history of ada has entries", async () => (await cluster.callApi("history?object=ada").catch(() => ({}))).body?.entries?.length > 0);
await sleep(20_000); // Above the 10 s after which the console reports an unreachable shard.
const endpoints = shardCount === 1 ? ["search?text=ada"] : ["search?text=ada", "spectate?object=ada", "object?object=ada"];
const responses = await Promise.all(endpoints.map((endpoint) => cluster.callApi(endpoint)));
expectEqual(`the status of ${endpoints.join(", ")}`, responses.map(({ status }) => status), endpoints.map(() => 200));
