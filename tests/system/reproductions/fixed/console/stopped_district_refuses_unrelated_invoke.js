// While shard 2 is down, an invoke that needs only the healthy districts 0 and 1 ends as UNAVAILABLE
// after 1 s if the node of district 1 restarts and another operation follows. Its idempotency key then returns that refusal
// forever. --control leaves shard 2 running.
import { Cluster, IS_CONTROL, PAYMENT_SCRIPT, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 3, hasConsole: true, sideM: 3000, script: PAYMENT_SCRIPT });
const [, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(bob, 2900, 100);
await cluster.waitUntilConsoleShowsShard("bob", 1);
await cluster.requireApi("announce", { text: "The console logs in" });
if (!IS_CONTROL) await cluster.stopProcesses(cluster.listReplicaNames(2));
await sleep(6000); // The outage counts after 5 s.

cluster.sendSignal("node-1", "SIGSTOP");
const sendOrder = () => cluster.callApi("invoke", { action: "pay", account: "bob" }, { "Idempotency-Key": "order-1" });
const order = sendOrder();
await sleep(100);
const nextOperation = cluster.callApi("revive", { account: "ada" });
await cluster.stopProcesses("node-1");
await sleep(2000);
cluster.startProcesses("node-1");
await Promise.all([order, nextOperation]);
await cluster.waitForOperations();
expectEqual("the result of the order for a player in a healthy district", (await sendOrder()).body.result, "OK");
