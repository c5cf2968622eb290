// An order, or a `mint`, that names a character by its number pays it although its user has deleted it. So does one whose account
// the console has resolved just before the deletion. --control omits the deletion, and expects the payments.
import { createCharacter, deleteCharacter } from "@nimbara/client";
import { Cluster, IS_CONTROL, PAYMENT_SCRIPT, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, script: PAYMENT_SCRIPT, tables: "[players]\nmax_character_count = 2" });
const options = { gateways: cluster.gateways, token: cluster.makeToken("ada") };
const firstClient = await cluster.connectClient("ada");
const firstId = firstClient.self.id;
await firstClient.logout();
await createCharacter(options, "Second");
if (!IS_CONTROL) await deleteCharacter(options, firstId);

const order = await cluster.callApi("invoke", { action: "pay", account: "ada", character: 1 }, { "Idempotency-Key": "order-1" });
const mint = await cluster.callApi("mint", { account: "ada", character: 1, amount: 7, reason: "gift" });
const { balance } = await cluster.requireApi(`object?object=id:${firstId}`);
expectEqual("both results, and the balance", [order.body.result, mint.body.result, balance],
  IS_CONTROL ? ["OK", "OK", 607] : ["UNKNOWN_TARGET", "UNKNOWN_TARGET", 500]);
