// Bob has 100 of Ada's cash, and sends it back by a confirmed message while her district is down. `trace` of the transfer has no warning, and
// `return` without a confirmation takes another 100 from him. --control leaves her district running, where the return gets status 409.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, script: `
nimbara.define_action("send_cash", function(player, target) nimbara.send_message(player, target, "cash", { money = 100 }) end)
nimbara.define_action("get_reference", function(player) return player end)` });
const [ada, bob] = await cluster.connectClients("ada", "bob");
const adaReference = await callAction(ada, "get_reference");
await requireOk(ada.actions.remotePay(bob.self, 100));
const { sequence: transfer } = await cluster.waitForEntry("bob", ({ name }) => name === "transfer.deliver");
await teleportPlayer(ada, 1900, 1900);
await cluster.waitUntilConsoleShowsShard("ada", 1);
await sleep(1000); // The history reads the release.
const stoppedNames = IS_CONTROL ? [] : cluster.listReplicaNames(1);
await cluster.stopProcesses(stoppedNames);
await sleep(5000);
await callAction(bob, "send_cash", adaReference);
await cluster.waitForHistory(bob);
await sleep(1000);
await cluster.callApi("return", { account: "ada", transfer, reason: "Theft" });
cluster.startProcesses(stoppedNames);
const readBalances = () => Promise.all(["ada", "bob"].map(async (account) => (await cluster.requireApi(`object?object=${account}`)).balance));
await cluster.waitForOperations();
await waitUntil("no cash is in a message", async () => (await readBalances()).reduce((sum, balance) => sum + balance) === 1000);
expectEqual("the balances of ada and bob", await readBalances(), [500, 500]);
