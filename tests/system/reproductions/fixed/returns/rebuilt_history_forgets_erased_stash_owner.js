// A player stores 10 gold in a stash, and is erased. After a rebuild of the history, the stash's totals lack that player, so a `return` of its
// gold to another player needs no confirmation. --control omits the erasure.
import fs from "node:fs";
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject, requireCommand, requireOk } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true,
  tables: '[types.gold]\nkind = "item"\nmax_stack_size = 100\n[placements.stash]\ntype = "container"\nposition_m = [52, 50]' });
const [owner, claimant] = await cluster.connectClients("owner", "claimant");
const item = await callAction(owner, "mint", { type: "gold", quantity: 10 });
await requireOk(owner.actions.store(await findObject(owner, "container"), item, 10));
await cluster.waitForHistory(claimant);
if (!IS_CONTROL) await requireCommand("staff", "erase", "owner", cluster.directory);
async function requestReturn() {
  await cluster.waitForHistory(claimant);
  const { status, body } = await cluster.callApi("return", { account: "claimant", item: `id:${item}`, quantity: 10, reason: "Ticket 1" });
  return [status, body.result];
}
expectEqual("the return before the rebuild", await requestReturn(), [409, "CONFIRMATION_REQUIRED"]);
await cluster.restartConsole(() => fs.rmSync(`${cluster.directory}/history`, { recursive: true }));
expectEqual("the return after the rebuild", await requestReturn(), [409, "CONFIRMATION_REQUIRED"]);
