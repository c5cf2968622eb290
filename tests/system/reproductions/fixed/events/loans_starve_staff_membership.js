// Staff remove a player from a closed channel while three players of a district 30 ms away keep paying it through a handler. The
// command waits for a barrier, finds the character lent again, and starts over, so the player keeps reading the channel.
// --control omits the payments.
import { IS_CONTROL, callAction, expectEqual, pollCondition, sleep, teleportPlayer } from "../../harness/index.js";
import { getProcessIndex, isReplica, startProxiedCluster } from "../../harness/latency.js";

const { cluster, setRoundTrips } = await startProxiedCluster({ shardCount: 2, hasConsole: true, tables: "[channels.police]", script: `
nimbara.define_action("enlist", function(player) nimbara.set_channel_membership(player, "police", true) end)
nimbara.define_action("pay", function(_, receiver) nimbara.mint_money(receiver, 1) end)` });
const [officer, ...payers] = await cluster.connectClients("officer", "ada", "bob", "eve");
await callAction(officer, "enlist");
for (const payer of payers) await teleportPlayer(payer, 1800, 1800);
const getShard = (name) => Math.floor(getProcessIndex(name) / 3);
setRoundTrips((source, target) => (isReplica(source) && getShard(source) !== getShard(target) ? 30 : 0));
for (const payer of IS_CONTROL ? [] : payers) {
  void (async () => {
    for (;;) await payer.actions.call("pay", officer.self.id);
  })();
}
await sleep(1000);
void cluster.requireApi("membership", { account: "officer", channel: "police", enabled: false });
await pollCondition(() => officer.privateState.channels.length === 0, 15_000);
expectEqual("the officer's channels 15 s after the command", officer.privateState.channels, []);
