// A forced recovery of district 1 has lost a payment to district 0, so district 1 stays fenced while district 0 runs. A console that starts
// then answers 503 for every player of district 0, and has no provisional entries. In --control the console keeps running.
import { Cluster, IS_CONTROL, expectEqual, pollCondition, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true });
const [ada, payer] = await cluster.connectClients("ada", "payer");
await teleportPlayer(payer, 1900, 1900);
await cluster.waitForVoters(1, 3);
await sleep(1500);
const names = cluster.listReplicaNames(1);
const leaderName = await cluster.findLeaderName(1);
const survivorName = names.find((name) => name !== leaderName);
const lostNames = names.filter((name) => name !== survivorName);
cluster.sendSignal("console", "SIGSTOP"); // It must not read the lost records.
await sleep(500);
await cluster.stopProcesses(survivorName);
await requireOk(payer.actions.remotePay(ada.self.id, 1));
await waitUntil("the payment arrives", () => ada.privateState.balance === 501);
await cluster.stopProcesses(lostNames);
cluster.sendSignal("console", "SIGCONT");
await waitUntil("the console shows the payment", async () => (await cluster.callApi("object?object=ada")).body.balance === 501);
cluster.eraseDisks(lostNames);
for (const name of lostNames) cluster.commandLines.get(name).push("--force-recovery");
cluster.startProcesses(names);
await waitUntil("shard 1 is fenced", async () => (await cluster.requireApi("status")).problems.some((problem) => problem.includes("is fenced")));
if (!IS_CONTROL) {
  await cluster.stopProcesses("console", "SIGTERM");
  cluster.startProcesses("console");
}
await requireOk(ada.actions.chat("while district 1 is fenced"));
const callApi = (endpoint) => cluster.callApi(endpoint).catch(() => ({ body: {} }));
const hasChat = async () => JSON.stringify((await callApi("history?object=ada")).body).includes("is fenced");
await pollCondition(hasChat, 20_000);
expectEqual("the status of `object` for ada, and whether her history has the chat", [(await callApi("object?object=ada")).status, await hasChat()], [200, true]);
