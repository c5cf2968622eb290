// The channel "*" is everybody, but send_channel_message and list_online_players find no member of it, without an error.
// In --control both players are members of another channel.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition } from "../../harness/index.js";

const script = `
local CHANNEL = "${IS_CONTROL ? "citizens" : "*"}"
nimbara.define_action("join", function(player) nimbara.set_channel_membership(player, "citizens", true) end)
nimbara.define_action("pay_bonus", function(player)
  nimbara.emit_event("bonus", nil, {channel = CHANNEL})
  return {nimbara.send_channel_message(player, CHANNEL, "bonus"), #nimbara.list_online_players({channel = CHANNEL})}
end)
nimbara.on_message("bonus", function(player) nimbara.mint_money(player, 100) end)`;

const cluster = await Cluster.start({ script });
const players = await cluster.connectClients("ada", "bob");
let eventCount = 0;
for (const player of players) {
  player.onEvent("bonus", () => ++eventCount);
  await callAction(player, "join");
}
const [messageCount, listedCount] = await callAction(players[0], "pay_bonus");
const listBalances = () => players.map((player) => player.privateState.balance);
await pollCondition(() => eventCount === 2 && listBalances().every((balance) => balance === 600), 3000);
expectEqual("the channel's audience", { eventCount, messageCount, listedCount, balances: listBalances() },
  { eventCount: 2, messageCount: 2, listedCount: 2, balances: [600, 600] });
