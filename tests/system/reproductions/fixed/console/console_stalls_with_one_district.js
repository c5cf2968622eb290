// If shard 1 stops before the console has read its payment to district 0, the staff tools
// of district 0 stop too. In --control the console has read the payment.
import { stopShardAfterUnreadPayment } from "../../harness/district_faults.js";
import { expectEqual, waitUntil } from "../../harness/index.js";

const { cluster, ada } = await stopShardAfterUnreadPayment();
expectEqual("the status of a staff command in district 0", (await cluster.callApi("revive", { account: "ada" })).status, 200);
expectEqual("the balance that the console shows", (await cluster.requireApi("object?object=ada")).balance, 501);
await cluster.stopProcesses("console");
cluster.startProcesses("console");
await waitUntil("the restarted console shows the payment", async () => (await cluster.requireApi("object?object=ada").catch(() => null))?.balance === 501);
cluster.startProcesses(cluster.listReplicaNames(1));
await cluster.waitForHistory(ada);
