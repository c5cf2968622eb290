// With one of three replicas down, another restarts. It can't tell its disk from an older copy, so nothing commits until
// the first returns. Here it is an older copy, and only the stopped replica has a confirmed payment.
import fs from "node:fs";
import { Cluster, awaitResultCode, expectEqual, requireOk, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start();
const [ada, bob] = await cluster.connectClients("ada", "bob");
await cluster.waitForVoters(0, 3);
const initialBalance = bob.privateState.balance;
const dataDirectory = `${cluster.directory}/data/replica-1`;
cluster.sendSignal("replica-1", "SIGSTOP");
fs.cpSync(dataDirectory, `${dataDirectory}-copy`, { recursive: true });
cluster.sendSignal("replica-1", "SIGCONT");
await cluster.stopProcesses("replica-2");
await requireOk(ada.actions.remotePay(bob.self.id, 1));

await cluster.stopProcesses(["replica-0", "replica-1"]);
cluster.eraseDisks("replica-1");
fs.renameSync(`${dataDirectory}-copy`, dataDirectory);
cluster.startProcesses(["replica-1", "replica-2"]);
const result = ada.actions.remotePay(bob.self.id, 2);
expectEqual("the result while the payment's only replica is down", await awaitResultCode(result, 5000), "no_result");
cluster.startProcesses("replica-0");
expectEqual("the result after its return", await awaitResultCode(result, 30_000), "ok");
await waitUntil("both payments arrive", () => bob.privateState.balance === initialBalance + 3);
