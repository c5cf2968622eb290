// While a sync of console.sqlite hangs, a POST gets no answer. --control omits the stall.
// With --first the request is the console's first, so the stall also blocks its login, and it sends nothing.
// Variants: --first
import { prepareSyncStalls, startStall } from "../../harness/disk_faults.js";
import { Cluster, IS_CONTROL, expectEqual, hasOption, pollCondition } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, configureProcesses: (cluster) => prepareSyncStalls(cluster, ["console"], "console") });
await cluster.connectClient("ada");
if (!hasOption("--first")) await cluster.requireApi("announce", { text: "The console logs in" });
if (!IS_CONTROL) startStall(cluster, "console");
let status;
cluster.callApi("mint", { account: "ada", amount: 100, reason: "Order 1" }).then((response) => (status = response.status), console.log);
expectEqual("whether the request has an answer within 25 s", await pollCondition(() => status > 0, 25_000), true);
const errorStatus = hasOption("--first") ? 503 : 500;
expectEqual("the status", status, IS_CONTROL ? 200 : errorStatus);
