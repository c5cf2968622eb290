// A player teleports twice within one step, and a loan between two other players ends the record in between. The player gets
// neither the area event of the intermediate position nor the gap flag. There is no fault. --control omits the loans.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, recordChat, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, script: `
nimbara.define_action("visit", function(player)
  nimbara.teleport(player, { x = 100, y = 50 })
  nimbara.emit_event("chat", { text = "hello" }, { near = player })
end)
nimbara.define_action("get_balance", function(_, target) return target.balance end)` });
const listener = await cluster.connectClient("listener");
async function repeatLoans(index) {
  const [lender, borrower] = await cluster.connectClients(`lender${index}`, `borrower${index}`);
  await teleportPlayer(lender, 1800, 1800);
  for (; ; await sleep(50 * Math.random())) await callAction(borrower, "get_balance", lender.self.id);
}
if (!IS_CONTROL) for (let index = 0; index < 6; ++index) repeatLoans(index);
const chat = recordChat(listener);
await sleep(1000);
for (let trial = 0; trial < 100; ++trial) {
  await sleep(300 + ((trial * 7) % 50));
  const visit = callAction(listener, "visit");
  await sleep((trial * 13) % 50);
  await Promise.all([visit, teleportPlayer(listener, 50, 50)]);
  await pollCondition(() => chat.texts.length > trial, 5000);
  expectEqual("the number of texts, and the gap flag", [chat.texts.length, chat.hasEventGap], [trial + 1, false]);
}
