// After all replicas have moved, a running gateway's new threads dial only the addresses of --replicas. They never get
// a link or a session, although `gateway_threads` counts them. --control moves only two of the three replicas.
// Takes about 30 s.
import fs from "node:fs";
import { Cluster, IS_CONTROL, allocateAddress, expectEqual, pollCondition, waitUntil } from "../../harness/index.js";

const REPLICA_COUNT = 3;
const metricsAddress = allocateAddress();
const cluster = await Cluster.start({
  configureProcesses: (cluster) => {
    const commandLine = cluster.commandLines.get("gateway-0");
    commandLine[commandLine.indexOf("--threads") + 1] = 2;
    commandLine.push("--sessions-per-thread", 2, "--metrics", metricsAddress);
  },
});

// Each serving thread has its own established connections to the replicas.
function countReplicaLinks() {
  const directory = `/proc/${cluster.getProcessId("gateway-0")}`;
  const readTarget = (name) => { try { return fs.readlinkSync(`${directory}/fd/${name}`); } catch { return ""; } };
  const sockets = new Set(fs.readdirSync(`${directory}/fd`).map(readTarget));
  const ports = cluster.replicas.map((address) => Number(address.split(":")[1]));
  return fs.readFileSync(`${directory}/net/tcp`, "utf8").trim().split("\n").map((line) => line.trim().split(/\s+/))
    .filter((columns) => columns[3] === "01" && sockets.has(`socket:[${columns[9]}]`) && ports.includes(parseInt(columns[2].split(":")[1], 16))).length;
}

await cluster.connectClient("ada");
for (let index = 0; index < (IS_CONTROL ? 2 : 3); ++index) await cluster.moveReplica(index);
// A thread also has a link to a former or a duplicate address for a moment, so only the awaited counts are samples.
await waitUntil("the first thread has a link to each replica", () => countReplicaLinks() === REPLICA_COUNT);

await cluster.connectClients("bob", "cyd", "dan");
const hasAllLinks = await pollCondition(() => countReplicaLinks() === 2 * REPLICA_COUNT, 10_000);
const metrics = await (await fetch(`http://${metricsAddress}/metrics`)).text();
const reportedThreadCount = Number(metrics.match(/^\S*gateway_threads (\d+)/m)[1]);
expectEqual("whether two threads have links to the log, and the reported thread count", [hasAllLinks, reportedThreadCount], [true, 2]);
