// A console without a route to the replicas stays ready, and answers from old state. --control keeps the route.
import { Cluster, IS_CONTROL, allocateAddress, expectEqual, pollCondition, sleep, waitUntil } from "../../harness/index.js";

const metricsAddress = allocateAddress();
async function fetchMetric(address, name) {
  const metrics = await (await fetch(`http://${address}/metrics`)).text();
  return Number(new RegExp(`^nimbara_${name}\\S* (\\S+)`, "m").exec(metrics)[1]);
}
let proxies;
const cluster = await Cluster.start({ hasConsole: true, async configureProcesses(cluster) {
  proxies = await cluster.addConsoleProxies();
  cluster.commandLines.get("console").push("--metrics", metricsAddress);
} });
await cluster.waitForHistory(await cluster.connectClient("ada"));
const isReady = async () => (await fetch(`http://${metricsAddress}/readyz`)).ok;
await waitUntil("the console is ready", isReady);
if (!IS_CONTROL) proxies.stallTraffic();
expectEqual("whether the console stops being ready", await pollCondition(async () => !(await isReady()), IS_CONTROL ? 15_000 : 60_000), !IS_CONTROL);
expectEqual("whether the metric shows the silence", (await fetchMetric(metricsAddress, "history_log_silence_seconds")) >= 10, !IS_CONTROL);
if (!IS_CONTROL) {
  expectEqual("the status of a query", (await cluster.callApi("object?object=ada")).status, 503);
  expectEqual("the status of a command for an account that may be new", (await cluster.callApi("revive", { account: "bob" })).status, 503);
  await sleep(20_000);
  expectEqual("whether the silence has grown", (await fetchMetric(metricsAddress, "history_log_silence_seconds")) > 25, true);
  expectEqual("whether the console is ready", await isReady(), false);
}
