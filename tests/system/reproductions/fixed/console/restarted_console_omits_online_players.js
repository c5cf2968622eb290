// A console that restarts while a district is down answers `players` with status 200 from that shard's checkpoint, however
// old, so it omits connected players that it listed before. --control omits the restart.
import { Cluster, IS_CONTROL, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true });
const ada = await cluster.connectClient("ada");
await teleportPlayer(ada, 1900, 1900);
await cluster.waitUntilConsoleShowsShard("ada", 1);
await cluster.waitForHistory(ada);
await cluster.stopProcesses(cluster.listReplicaNames(1));
if (!IS_CONTROL) {
  await cluster.stopProcesses("console", "SIGTERM");
  cluster.startProcesses("console");
}
await sleep(15_000);
const { status, body } = await cluster.callApi("players");
expectEqual("whether `players` lists ada or has status 503", status === 503 || body.players.some(({ account }) => account === "ada"), true);
