// A player has left a district, which then pauses. Each of its later teleports, 900 m from that district, delays its
// chat and its private events by 3 s. --control omits the pause.
import { Cluster, IS_CONTROL, callAction, expectAtMost, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, script: `
nimbara.define_action("announce_and_travel", function(player, position)
  nimbara.emit_event("departure", 1, {near = player})
  nimbara.teleport(player, position)
  nimbara.emit_event("receipt", 1, {character = player})
end)` });
const client = await cluster.connectClient("traveller");
let receiptCount = 0;
client.onEvent("receipt", () => ++receiptCount);
client.on("eventGap", () => console.log("gap flag"));
async function measureReceiptDelay(x, y) {
  const expectedCount = receiptCount + 1;
  await callAction(client, "announce_and_travel", { x, y });
  const startTime = performance.now();
  await waitUntil("the receipt arrives", () => receiptCount >= expectedCount);
  return Math.round(performance.now() - startTime);
}
await teleportPlayer(client, 1900, 500);
await sleep(1000);
await measureReceiptDelay(100, 500);
await sleep(3000);
if (!IS_CONTROL) cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
const delays = [];
for (let trial = 0; trial < 9; ++trial) {
  await sleep(2000);
  delays.push(await measureReceiptDelay(100, trial % 2 ? 500 : 600));
}
console.log(`delays in ms: ${delays}`);
expectAtMost("the longest delay of a private event after its result, in ms", Math.max(...delays), 2000);
