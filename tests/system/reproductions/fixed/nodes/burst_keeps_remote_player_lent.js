// 900 players send two actions of about 15 ms each. One of these actions pays a player of the other district, which has no load.
// That player stays lent while the handler's rerun waits for a whole round of turns, so its own empty action waits for over 5 s.
// In --control no action pays it.
// Needs an idle machine.
import { Cluster, IS_CONTROL, awaitResultCode, expectAtMost, sleep, teleportPlayer } from "../../harness/index.js";
import { trackInputDelay } from "../../harness/measurements.js";

const [PLAYER_COUNT, PAYER_INDEX] = [Number(process.env.PLAYER_COUNT ?? 900), 10];
const cluster = await Cluster.start({ shardCount: 2, script: `nimbara.define_action("work", function(_, payee)
  if payee then nimbara.mint_money(payee, 1) end
  local sum = 0 for index = 1, 150000 do sum = sum + math.sin(index) end
end)` });
const payee = await cluster.connectClient("payee");
await teleportPlayer(payee, 1900, 1900);
const players = await cluster.connectClients(...Array.from({ length: PLAYER_COUNT }, (_, index) => `player${index}`));
await sleep(2000);

const getPayeeDelayMs = trackInputDelay(payee);
const startTime = performance.now();
const codes = await Promise.all(players.flatMap((player, index) =>
  [index === PAYER_INDEX && !IS_CONTROL ? payee.self.id : undefined, undefined].map((payeeId) => awaitResultCode(player.actions.call("work", payeeId), 120_000))));
const payeeDelayMs = getPayeeDelayMs();
console.log({ codes: new Set(codes), paymentCode: codes[2 * PAYER_INDEX], burstDurationMs: Math.round(performance.now() - startTime), payeeDelayMs });
expectAtMost("the payee's longest wait in ms", payeeDelayMs, 5000);
