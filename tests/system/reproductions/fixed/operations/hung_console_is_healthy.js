// A hung sync of console.sqlite blocks the console's main thread and its operations, but /healthz succeeds.
// --control omits the stall.
import { prepareSyncStalls, startStall } from "../../harness/disk_faults.js";
import { Cluster, IS_CONTROL, allocateAddress, expectEqual, sleep } from "../../harness/index.js";

const metricsAddress = allocateAddress();
const cluster = await Cluster.start({ hasConsole: true, configureProcesses(cluster) {
  cluster.commandLines.get("console").push("--metrics", metricsAddress);
  prepareSyncStalls(cluster, ["console"], "console/");
} });
await cluster.requireApi("announce", { text: "The console logs in" });
if (!IS_CONTROL) startStall(cluster, "console");
cluster.callApi("announce", { text: "The console saves an operation" }).catch(() => {});
await sleep(1000);
const isAnswering = await Promise.race([cluster.callApi("log").then(({ status }) => status === 200), sleep(8000, false)]);
const { status } = await fetch(`http://${metricsAddress}/healthz`);
expectEqual(`the status of /healthz, while the staff log ${isAnswering ? "answers" : "has not answered for 8 s"}`, status, isAnswering ? 200 : 503);
