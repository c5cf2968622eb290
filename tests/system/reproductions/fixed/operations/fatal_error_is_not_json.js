// With NIMBARA_LOG_FORMAT=json, the line that names the cause of an exit is plain text. Here the port is in use;
// a full disk or a failed sync takes the same path. --control reads the log of a running replica.
import { Cluster, IS_CONTROL, expectEqual, waitUntil } from "../../harness/index.js";

const environment = { NIMBARA_LOG_FORMAT: "json" };
const cluster = await Cluster.start({ configureProcesses: (cluster) => cluster.environments.set("replica-0", environment) });
cluster.commandLines.set("duplicate", cluster.commandLines.get("replica-0"));
cluster.environments.set("duplicate", environment);
cluster.startProcesses("duplicate");
await waitUntil("the duplicate replica has exited", () => !cluster.isRunning("duplicate"));
const lines = cluster.readLog(IS_CONTROL ? "replica-0" : "duplicate").trim().split("\n");
expectEqual("the list of lines that are not JSON objects", lines.filter((line) => !/^\{.*\}$/.test(line)), []);
