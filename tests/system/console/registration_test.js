// Orders and bans that precede a user's first login.
import assert from "node:assert/strict";
import test from "node:test";
import { waitUntil } from "../../audit/support.js";
import { Cluster, requireCommand } from "../reproductions/harness/cluster.js";

const SCRIPT = `
nimbara.on_create("character", function(character) nimbara.mint_money(character, 20) end)
nimbara.define_action("deliver_order", function(_, order, player)
  nimbara.mint_money(player, order.amount)
  return player.balance
end, { is_privileged = true, allows_remote_target = true })`;

test("an order and a ban wait for the first login", async (context) => {
  const cluster = await Cluster.start({ hasConsole: true, shardCount: 2, script: SCRIPT });
  context.after(() => cluster.stopAllProcesses());
  const token = await requireCommand("staff", "add", "shop", cluster.directory, "--role", "integration", "--actions", "deliver_order", "--endpoints", "ban");
  const post = async (endpoint, values, key) => {
    for (;;) {
      const response = await cluster.callApi(endpoint, values, { Authorization: `Bearer ${token}`, "Idempotency-Key": key });
      if (![202, 503].includes(response.status)) return response;
    }
  };
  const sendOrder = (key, values) => post("invoke", { action: "deliver_order", account: "ada", arguments: { amount: 100 }, ...values }, key);

  assert.equal((await sendOrder("1")).status, 404);
  assert.equal((await sendOrder("1", { action: "ping", account: "eve", registers: true })).status, 403);
  assert.equal((await cluster.callApi("characters?account=eve")).status, 404);
  assert.match((await sendOrder("1", { account: "console:a", registers: true })).body.error, /reserved prefix/);
  const responses = await Promise.all(["1", "1", "2"].map((key) => sendOrder(key, { registers: true })));
  assert.deepEqual(responses.map(({ status }) => status), [200, 200, 200]);
  assert.deepEqual([...new Set(responses.map(({ body }) => body.detail))].sort(), [620, 720]);
  await cluster.restartConsole();
  assert.equal((await sendOrder("1", { registers: true })).body.id, responses[0].body.id);
  assert.ok(!(await cluster.requireApi("object?object=ada")).is_allowlisted);

  const ada = await cluster.connectClient("ada");
  assert.equal(ada.privateState.balance, 720);
  assert.equal((await sendOrder("3", { registers: true })).body.detail, 820);
  await ada.logout();

  assert.equal((await post("ban", { account: "mallory", reason: "a raid", registers: true }, "4")).status, 200);
  await assert.rejects(cluster.startClient("mallory").ready, /banned.*a raid/);

  await cluster.requireApi("erase", { account: "ada" });
  await cluster.waitForOperations();
  await waitUntil("the staff log lacks the erased account", async () => !JSON.stringify(await cluster.requireApi("log")).includes('"ada"'));
});
