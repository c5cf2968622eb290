// list_online_players returns the fields, balance and name of a distant player from before the caller's previous
// action, although that action is confirmed. In --control both players are in one district, so there is no loan.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";

const tables = '[types.character.fields]\nscore = { type = "integer" }';
const script = `
nimbara.define_action("reward", function(_, player)
  player.fields.score = player.fields.score + 1
  nimbara.mint_money(player, 100)
  return {score = player.fields.score, balance = player.balance}
end)
nimbara.define_action("get_online_entry", function(_, player)
  for _, entry in ipairs(nimbara.list_online_players()) do
    if entry.object == player then return {score = entry.fields.score, balance = entry.balance} end
  end
end)`;

const cluster = await Cluster.start({ shardCount: 2, tables, script });
const [ada, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(bob, IS_CONTROL ? 600 : 1900, 1900);
await sleep(1000);
for (let round = 1; round <= 100; ++round) {
  const confirmedState = await callAction(ada, "reward", bob.self.id);
  expectEqual(`bob's entry after the confirmed reward ${round}`, await callAction(ada, "get_online_entry", bob.self.id), confirmedState);
  await sleep(100 * Math.random());
}
