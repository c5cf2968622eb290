// 300 players each send one costly action at once: first one with a key lookup, then one that pays a player of another district.
// Prints the longest waits of that payee and of a bystander on the crowd's node. Usage: node bench/features/burst.js [SCALE]
import { Cluster, callAction, sleep, teleportPlayer } from "../../tests/system/reproductions/harness/index.js";
import { SCALE, makeArray } from "./measurement.js";

const cluster = await Cluster.start({ shardCount: 2, tables: "[view]\nnear_radius_m = 5\nmid_radius_m = 10\nfar_radius_m = 15", script: `
local function compute()
  local sum = 0
  for index = 1, 150000 do sum = sum + math.sin(index) end
end
nimbara.define_action("empty", function() end)
nimbara.define_action("look_up", function() nimbara.find_by_key("absent") compute() end)
nimbara.define_action("pay", function(player, payee) compute() nimbara.transfer_money(player, payee, 1) end)` });
const [bystander, payee, ...players] = await cluster.connectClients("bystander", "payee", ...makeArray(300 * SCALE, (index) => `player${index}`));
await teleportPlayer(payee, 1900, 1900);
await Promise.all([bystander, ...players].map((player, index) => teleportPlayer(player, 20 + 20 * (index % 20), 20 + 20 * Math.floor(index / 20))));
await sleep(3000);

for (const actionName of ["look_up", "pay"]) {
  const startTimeMs = performance.now();
  let results;
  void Promise.all(players.map((player) => player.actions.call(actionName, payee.self.id))).then((values) => (results = values));
  const [bystanderWaitMs, payeeWaitMs] = await Promise.all([bystander, payee].map(async (client) => {
    let longestWaitMs = 0;
    for (; !results; await sleep(200)) {
      const sendTimeMs = performance.now();
      await callAction(client, "empty");
      longestWaitMs = Math.max(longestWaitMs, performance.now() - sendTimeMs);
    }
    return longestWaitMs.toFixed(0);
  }));
  console.log(`${actionName}: ${results.filter(({ isOk }) => isOk).length} ok in ${((performance.now() - startTimeMs) / 1000).toFixed(1)} s;` +
    ` longest waits: bystander ${bystanderWaitMs} ms, payee ${payeeWaitMs} ms`);
  await sleep(5000);
}
process.exit(0);
