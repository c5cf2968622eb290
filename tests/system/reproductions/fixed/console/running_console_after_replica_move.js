// After all three replicas have moved, a running console can't allowlist or drain. --control moves two.
import { Cluster, IS_CONTROL, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ nodeCount: 2, hasConsole: true });
for (const index of IS_CONTROL ? [0, 1] : [0, 1, 2]) await cluster.moveReplica(index);
expectEqual("the status of allowlist", (await cluster.callApi("allowlist", { account: "newcomer" })).status, 200);
expectEqual("the status of drain", (await cluster.callApi("drain", { node: "node-0" })).status, 200);
