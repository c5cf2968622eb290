// A message that reaches a dormant target while its district has no node stays pending after the node has returned.
// So a staff command for an offline player has no outcome. --control sends it after the node has returned.
// With --payment, the message is a script's payment, and its on_message does not run.
// Variants: --payment
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, pollCondition, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, script: `
nimbara.define_action("pay", function(player) nimbara.send_message(player, nimbara.find_by_key("account:ada"), "payment", {money = 100}) end)
nimbara.on_message("payment", function() nimbara.emit_event("paid") end)` });
const [ada, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(ada, 1900, 100);
await ada.logout();
const listOpenNodes = async () => ((await cluster.fetchStatus(1)).nodes ?? []).filter((node) => !node.is_closed);
await waitUntil("ada is dormant", async () => Number((await listOpenNodes())[0].object_count ?? 0) === 0);
await cluster.stopProcesses("node-1");
await waitUntil("shard 1 has no node", async () => (await listOpenNodes()).length === 0);

const isPayment = hasOption("--payment");
const sendMessage = () => (isPayment ? callAction(bob, "pay") : cluster.callApi("mint", { account: "ada", amount: 100, reason: "refund" }));
if (!IS_CONTROL) await sendMessage();
await sleep(1000);
cluster.startProcesses("node-1");
await waitUntil("shard 1 has a node", async () => (await listOpenNodes()).length === 1);
await sleep(1000);
if (IS_CONTROL) await sendMessage();
const getBalance = async () => Number((await cluster.requireApi("object?object=ada")).balance);
await pollCondition(async () => (await getBalance()) === 600, 20_000);
expectEqual("ada's balance 20 s after the node's return", await getBalance(), 600);
