// For a user with several characters, an account name in `target`, `object`, `to` or `from` means the first character, even a
// deleted one. `invoke` pays the deleted character, and `teleport` moves it, both with status 200. --control deletes the
// second character instead of the first.
import { createCharacter, deleteCharacter } from "@nimbara/client";
import { Cluster, IS_CONTROL, PAYMENT_SCRIPT, expectEqual, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, script: PAYMENT_SCRIPT, tables: "[players]\nmax_character_count = 2" });
const options = { gateways: cluster.gateways, token: cluster.makeToken("ada") };
const ids = [(await createCharacter(options, "First")).id, (await createCharacter(options, "Second")).id];
const [deletedId, playedId] = IS_CONTROL ? ids.toReversed() : ids;
await deleteCharacter(options, deletedId);
await cluster.startClient("ada", { character: playedId }).ready;
await waitUntil("the console shows one deleted and one online character", async () => {
  const { body } = await cluster.callApi("characters?account=ada");
  return body.characters?.map(({ status }) => status).sort().join() === "deleted,online";
});

const payment = await cluster.callApi("invoke", { action: "pay", target: "ada" }, { "Idempotency-Key": "order-1" });
const teleport = await cluster.callApi("teleport", { object: "ada", x: 300, y: 300 });
const deleted = await cluster.requireApi(`object?object=id:${deletedId}`);
// Status 400 for an ambiguous name would be right too.
expectEqual(`the deleted character's balance and x after invoke (status ${payment.status}) and teleport (status ${teleport.status})`,
  [deleted.balance, deleted.position.x], [500, 50]);
