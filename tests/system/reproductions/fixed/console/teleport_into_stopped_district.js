// While a district is down, `teleport` into it has status 200 instead of a refusal. The player of a healthy district can then
// neither act nor be teleported back. --control teleports within the healthy district.
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true });
const ada = await cluster.connectClient("ada");
await cluster.requireApi("announce", { text: "The console logs in" });
await cluster.stopProcesses(cluster.listReplicaNames(1));
await waitUntil("the console detects the outage", async () => (await cluster.requireApi("players")).outdated_shards);
await sleep(2000);
const { status } = await cluster.callApi("teleport", { object: "ada", x: IS_CONTROL ? 100 : 1900, y: 1900 });
await sleep(1000);
const { status: secondStatus } = await cluster.callApi("teleport", { object: "ada", x: 50, y: 50 });
expectEqual(`the result of ada's action after a teleport (status ${status}) and one back (status ${secondStatus})`,
  await awaitResultCode(ada.actions.call("ping"), 8000), "ok");
