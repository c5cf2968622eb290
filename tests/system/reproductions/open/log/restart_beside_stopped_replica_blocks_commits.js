// With one of three replicas down, nothing commits after the restart of a second one, although its disk is intact.
// --control starts the first one again too.
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start();
const client = await cluster.connectClient("ada");
await cluster.waitForVoters(0, 3);
await cluster.stopProcesses("replica-0");
await cluster.stopProcesses("replica-1");
cluster.startProcesses(IS_CONTROL ? ["replica-0", "replica-1"] : "replica-1");
expectEqual("the result within 20 s", await awaitResultCode(client.actions.call("ping"), 20_000), "ok");
