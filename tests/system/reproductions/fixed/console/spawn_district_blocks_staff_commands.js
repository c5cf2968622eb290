// The console's service character moves to the district of its spawn point. While that district is down, no staff command
// runs anywhere, so a player of the healthy shard 0 can't be banned. --control has the spawn point in district 0.
import { COMMON_SCRIPT, Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, files: {
  "world.toml": `bounds_m = [0, 0, 4000, 2000]\n[[spawn_points]]\nposition_m = [${IS_CONTROL ? 100 : 3900}, 1000]\n`,
  "scripts/common.lua": COMMON_SCRIPT,
} });
const cheater = await cluster.connectClient("cheater");
await teleportPlayer(cheater, 100, 1000);
await cluster.requireApi("announce", { text: "The console logs in" });
await cluster.waitUntilConsoleShowsShard("cheater", 0);
await sleep(2000); // The service character moves to its district in this time.
const { service_account: serviceAccount } = await cluster.requireApi("session");
console.log("The service character is in shard", (await cluster.requireApi(`object?object=account:${serviceAccount}`)).shard);

await cluster.stopProcesses(cluster.listReplicaNames(1));
await callAction(cheater, "ping");
const { status } = await cluster.callApi("ban", { account: "cheater", reason: "cheating" });
const hasSessionEnded = await pollCondition(() => !cheater.isLoggedIn, 25_000);
expectEqual("the outcome of a ban in the healthy district", { status, hasSessionEnded }, { status: 200, hasSessionEnded: true });
