// Operations for a player in a stopped district delay a later kick in a healthy one. --control omits them.
import { Cluster, IS_CONTROL, PAYMENT_SCRIPT, expectEqual, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, script: PAYMENT_SCRIPT });
const [ada, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(bob, 1900, 1900);
await cluster.requireApi("revive", { account: "bob" });
await cluster.waitForHistory(bob);
await cluster.waitForHistory(ada);
await cluster.stopProcesses(cluster.listReplicaNames(1));
await waitUntil("the console detects the outage", async () => (await cluster.callApi("object?object=bob")).status === 503);

const listResults = async () => (await cluster.requireApi("log")).operations
  .filter((operation) => operation.arguments.reason === "Outage").map((operation) => operation.result);
const invokePayment = () => cluster.callApi("invoke", { action: "pay", account: "bob" }, { "Idempotency-Key": "order-1" });
const commands = IS_CONTROL ? [] : [["freeze", { enabled: false }], ["mint", { amount: 7 }], ["freeze", { enabled: true }]];
const invocation = IS_CONTROL ? null : invokePayment();
for (const [index, [command, values]] of commands.entries()) {
  cluster.callApi(command, { account: "bob", reason: "Outage", ...values });
  await waitUntil(`${command} is saved`, async () => (await listResults()).length > index);
}
expectEqual("the status of a kick in district 0", (await cluster.callApi("kick", { account: "ada", reason: "Spam" })).status, 200);

if (!IS_CONTROL) {
  expectEqual("the status of an invoke in district 1", (await invocation).status, 503);
  cluster.startProcesses(cluster.listReplicaNames(1));
  await waitUntil("the commands have ended", async () => !(await listResults()).includes("PENDING"));
  expectEqual("the results of the commands", (await listResults()).join(), "OK,OK,OK");
  await waitUntil("the repeated invoke succeeds", async () => (await invokePayment()).status === 200);
  await cluster.requireApi("revive", { account: "bob" }); // The console has then read the payment.
  const character = await cluster.requireApi("object?object=bob");
  expectEqual("the balance", character.balance, 607);
  expectEqual("is_frozen after the last freeze", character.is_frozen, true);
}
