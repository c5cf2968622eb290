// An action that needs a stopped shard never gets RESULT_UNAVAILABLE, because each handoff of its actor
// restarts the 20 s. A timer in another partition reads the player, or with --walking the player keeps
// crossing a border of running districts. --control omits that.
// Variants: --walking
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, hasOption, teleportPlayer } from "../../harness/index.js";

const isWalking = hasOption("--walking");
const cluster = await Cluster.start({ shardCount: isWalking ? 4 : 2, nodeCount: 4,
  tables: '[placements.employer]\ntype = "shop"\nposition_m = [900, 1900]\nunique_key = "employer"', script: `
nimbara.define_action("start_job", function(player) nimbara.send_message(player, nimbara.find_by_key("employer"), "hire") end)
nimbara.on_message("hire", function(employer, message) nimbara.set_timer(employer, "pay_wage", 10, {interval = 10, arguments = message.sender}) end)
nimbara.on_timer("pay_wage", function(_, player) nimbara.mint_money(player, 1) end)
nimbara.define_action("read_balance", function(_, other) return other.balance end)` });
const [player, distantPlayer] = await cluster.connectClients("ada", "bob");
await teleportPlayer(distantPlayer, 1900, 1900);
if (isWalking) await teleportPlayer(player, 980, 50);
if (!isWalking && !IS_CONTROL) await callAction(player, "start_job");
await cluster.stopProcesses(cluster.listReplicaNames(isWalking ? 3 : 1));
if (isWalking && !IS_CONTROL) {
  setInterval(() => Math.abs(player.location.x - 1000) >= 20 && player.move({ x: 8 * Math.sign(1000 - player.location.x), y: 0 }), 100);
}
const action = isWalking ? player.actions.remotePay(distantPlayer.self.id, 1) : player.actions.call("read_balance", distantPlayer.self.id);
expectEqual("the result after 35 s", await awaitResultCode(action, 35_000), "unavailable");
