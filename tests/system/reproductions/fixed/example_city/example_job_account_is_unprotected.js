// In the example city, a new player can take a job and withdraw its whole account. --control quits the job first.
import { Cluster, IS_CONTROL, COMMON_SCRIPT, callAction, expectEqual, readExampleCity, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ files: { ...readExampleCity(), "scripts/common.lua": COMMON_SCRIPT } });
const player = await cluster.connectClient("newcomer");
async function approachProp(x, y) {
  await teleportPlayer(player, x + 1, y);
  return waitUntil(`a prop at ${x}, ${y} is in view`, () => [...player.objects.values()].find((object) => object.kind === "prop" && Math.hypot(object.x - x, object.y - y) < 1));
}
await callAction(player, "job", {}, await approachProp(50, 132));
const atm = await approachProp(120, 148);
const balance = await callAction(player, "balance", {}, atm);
if (IS_CONTROL) await callAction(player, "quit");
let remainingBalance = balance;
while (remainingBalance > 0) {
  const { isOk, detail } = await player.actions.call("withdraw", { amount: Math.min(1000, remainingBalance) }, atm);
  if (!isOk) break;
  remainingBalance = detail;
}
expectEqual(`whether the player has withdrawn all of $${balance}`, balance > 0 && remainingBalance === 0, false);
