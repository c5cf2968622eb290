// An integration sends `invoke` with `target` and `character: 2`. The console accepts `character`, ignores it, and pays the user's
// first character with status 200. --control sends `account` instead of `target`.
import { createCharacter } from "@nimbara/client";
import { Cluster, IS_CONTROL, PAYMENT_SCRIPT, expectEqual, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, script: PAYMENT_SCRIPT, tables: "[players]\nmax_character_count = 2" });
const first = await cluster.connectClient("ada");
await createCharacter({ gateways: cluster.gateways, token: cluster.makeToken("ada") }, "Second");
await waitUntil("the console has both characters", async () => (await cluster.requireApi("characters?account=ada")).characters.length === 2);
await cluster.requireApi("announce", { text: "The console has logged in." });
const { status } = await waitUntil("the order has a final result", async () => {
  const response = await cluster.callApi("invoke", { action: "pay", [IS_CONTROL ? "account" : "target"]: "ada", character: 2 }, { "Idempotency-Key": "order" });
  return ![202, 503].includes(response.status) && response;
});
expectEqual(`the first character's balance after an order for the second (status ${status})`, (await cluster.requireApi(`object?object=id:${first.self.id}`)).balance, 500);
