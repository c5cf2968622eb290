// A forced recovery loses a gift that a session has shown. The session's gateway fails together with the two disks, so the
// client resumes at its standby gateway. The session continues instead of ending as "expired", and its balance goes back.
// In --control the gateway keeps running.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ gatewayCount: 2, script: 'nimbara.define_action("pay", function(_, gift) nimbara.mint_money(gift.player, gift.amount) end)' });
const [payer, client] = await cluster.connectClients("payer", "ada");
const characterId = client.self.id;
const balances = [];
client.on("frame", () => balances.at(-1) === client.privateState.balance || balances.push(client.privateState.balance));
await cluster.waitForVoters(0, 3);
await sleep(1500);
const names = cluster.listReplicaNames(0);
const leaderName = await cluster.findLeaderName(0);
const survivorName = names.find((name) => name !== leaderName);
const lostNames = names.filter((name) => name !== survivorName);
await cluster.stopProcesses(survivorName);
await callAction(payer, "pay", { player: client.self.id, amount: 100 });
await waitUntil("the payment arrives", () => client.privateState.balance === 600);
await cluster.stopProcesses(lostNames);
if (!IS_CONTROL) await cluster.stopProcesses(cluster.getGatewayName(client.activeGateway));

cluster.eraseDisks(lostNames);
for (const name of lostNames) cluster.commandLines.get(name).push("--force-recovery");
cluster.startProcesses(names);
await cluster.waitForVoters(0, 3);
await sleep(1000);
// A later change raises the character's tick above the one that the client has seen.
await callAction(await cluster.connectClient("neighbour"), "pay", { player: characterId, amount: 1 });
const code = await awaitResultCode(client.actions.call("ping"));
await sleep(500);
expectEqual("the session's last balance, and the result of its next action", [balances.at(-1), code], [600, "ended:expired"]);
