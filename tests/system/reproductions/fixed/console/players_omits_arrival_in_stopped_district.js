// A player teleports into district 1, which stops before the console has read the arrival. `players` and `search` then omit her for the whole outage,
// while they list the other players of that district. In --control the console has read the arrival.
// With --returned she has left that district again, and must be listed once, at her present position.
// Variants: --returned
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true });
const [ada, resident] = await cluster.connectClients("ada", "resident");
await teleportPlayer(resident, 1900, 1900);
await cluster.waitUntilConsoleShowsShard("resident", 1);
if (!IS_CONTROL) cluster.sendSignal("console", "SIGSTOP");
await sleep(500);
await teleportPlayer(ada, 1900, 1900);
await callAction(ada, "ping");
await sleep(1000);
if (IS_CONTROL) await cluster.waitUntilConsoleShowsShard("ada", 1);
const hasReturned = process.argv.includes("--returned");
if (hasReturned) {
  await teleportPlayer(ada, 100, 100);
  await callAction(ada, "ping");
}
await cluster.stopProcesses(cluster.listReplicaNames(1));
cluster.sendSignal("console", "SIGCONT");
await sleep(8000); // The console notices the outage after about 3 s.
const { players } = await cluster.requireApi("players");
const { objects } = await cluster.requireApi("search?text=ada");
expectEqual("the online players, and the result of the search", [players, objects].map((list) => list.map(({ account }) => account)), [["ada", "resident"], ["ada"]]);
expectEqual("the x of her position", players[0].position.x, hasReturned ? 100 : 1900);
