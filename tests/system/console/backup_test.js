// A restored console applies each idempotency key once, whichever side of the cut its action is on.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import { test } from "node:test";
import { sleep } from "../../audit/support.js";
import { EXECUTABLE } from "../typescript/local_city.js";
import { runCommand, runInCity, waitForBackupFile, waitUntil } from "./console_city.js";

const NODE_OPTIONS = ["--simulation-node-count", "1"];
const MAX_PACER_INTERVAL_MS = 750; // That of the actions in sdk/cpp/client.cpp.

// Each payment is 10, and `detail` is the balance after it.
function pay(city, key) {
  const payment = { action: "pay", account: "ada", arguments: { amount: 10 } };
  return city.finishOperation("invoke", payment, key, city.tokens.integration);
}

async function listPaymentResults(city) {
  const { operations } = (await city.get("log", { command: "invoke" })).body;
  return operations.filter((operation) => operation.arguments.action === "pay").map(({ result }) => result).reverse();
}

await test("the console's database in a backup", (context) => runInCity({ initOptions: NODE_OPTIONS }, async (original) => {
  const [file, directory] = [`${original.directory}/city.backup`, `${original.directory}/backups`];
  const runInRestoredCity = (backup, options, run) => runInCity({ backup, initOptions: [...NODE_OPTIONS, ...options] }, async (city) => {
    for (const token of Object.values(original.tokens)) assert.equal((await city.get("session", {}, { token })).status, 401);
    return run(city);
  });
  await original.loadScript();
  await original.connectPlayer("ada");
  await original.runOperation("allowlist", { account: "bob" });
  const first = await pay(original, "order-1");
  assert.equal((await runCommand(["backup", original.directory, "-o", file, "--no-history"])).exitCode, 0);

  fs.mkdirSync(directory);
  const options = ["-o", directory, "--continuous", "--interval", "1s", "--no-history"];
  const backup = spawn(EXECUTABLE, ["backup", original.directory, ...options], { stdio: "ignore" });
  const exit = once(backup, "exit");
  let second, third, cutTime, lateCursor;
  try {
    await waitForBackupFile(directory);
    second = await pay(original, "order-2");
    await waitForBackupFile(directory);
    // The pause puts the cut and the third operation into one file.
    backup.kill("SIGSTOP");
    await sleep(100);
    cutTime = new Date().toISOString();
    await sleep(5);
    third = await pay(original, "order-3").finally(() => backup.kill("SIGCONT"));
    await waitForBackupFile(directory);
    assert.equal((await original.runStaffCommand("revoke", "moderator")).exitCode, 0);
    await original.connectPlayer("newcomer");
    for (const account of ["ada", "bob", "newcomer"]) await original.runOperation("ban", { account, reason: "griefing" });
    await original.runOperation("allowlist", { account: "bob", enabled: false });
    lateCursor = (await original.get("events", { after: -1 })).body.next;
    await waitForBackupFile(directory);
  } finally {
    backup.kill("SIGTERM");
    await exit;
  }

  await context.test("one file", () => runInRestoredCity(file, [], async (city) => {
    assert.deepEqual(await pay(city, "order-1"), first);
    assert.equal((await pay(city, "order-2")).detail, first.detail + 10);
  }));

  await context.test("the end of a continuous backup", () => runInRestoredCity(directory, [], async (city) => {
    assert.deepEqual([await pay(city, "order-2"), await pay(city, "order-3")], [second, third]);
    assert.equal((await pay(city, "order-4")).detail, third.detail + 10);
  }));

  await context.test("a time between two payments", () => runInRestoredCity(directory, ["--at", cutTime], async (city) => {
    assert.deepEqual(await listPaymentResults(city), ["OK", "OK"]);
    assert.deepEqual(await pay(city, "order-2"), second);
    const repeated = await pay(city, "order-3");
    assert.notEqual(repeated.id, third.id);
    assert.equal(repeated.detail, second.detail + 10);
    assert.match((await city.runStaffCommand("reissue", "moderator")).stderr, /no member is named/);

    // At the cut, ada was online, bob was dormant, and newcomer did not exist.
    for (const account of ["ada", "bob", "newcomer"]) await assert.rejects(city.connectPlayer(account), /griefing/);
    assert.equal((await city.get("object", { object: "bob" })).body.is_allowlisted, false);
    await waitUntil("a cursor of the original city gets the new payment", async () =>
      (await city.get("events", { after: lateCursor, names: "paid" })).body.entries?.length === 1);
  }));

  await context.test("a restore names the later bans that it lifts", async () => {
    const { stdout } = await runCommand(["restore", directory, `${original.directory}/lifted`, "--at", cutTime, "--lift-later-bans"]);
    assert.match(stdout, /^Lifted the later ban of account:ada until 2200-.*: griefing$/m);
    await runInRestoredCity(directory, ["--at", cutTime, "--lift-later-bans"], (city) => city.connectPlayer("ada"));
  });

  await context.test("commands that applied while the console was paused do not stay pending", async () => {
    const carl = await original.connectPlayer("carl");
    const [node, server] = [original.findProcess("simulate"), original.findProcess("console")];
    const listResults = async (city) => (await city.get("log", { command: "mint" })).body.operations.map(({ result }) => result);
    process.kill(node, "SIGSTOP");
    const mints = Array.from({ length: 10 }, () => original.runOperation("mint", { account: "carl", amount: 1, reason: "a test" }));
    try {
      await waitUntil("all are saved", async () => (await listResults(original)).length === 10);
      // Once the sender has saved a further operation, it has finished each earlier poll.
      const awaitNextPoll = async () => {
        const countRevivals = async () => (await original.get("log", { command: "revive" })).body.operations.length;
        const count = await countRevivals();
        mints.push(original.runOperation("revive", { account: "carl" }));
        await waitUntil("the sender has polled", async () => (await countRevivals()) > count);
      };
      await awaitNextPoll();
      // The first poll after this interval sends the mints that the pacer holds, and the second proves its end.
      await sleep(MAX_PACER_INTERVAL_MS);
      await awaitNextPoll();
      await awaitNextPoll();
      process.kill(server, "SIGSTOP");
      process.kill(node, "SIGCONT");
      await waitUntil("all have applied", () => carl.privateState.balance === 510);
      assert.equal((await runCommand(["backup", original.directory, "-o", `${file}2`, "--no-history"])).exitCode, 0);
    } finally {
      for (const id of [node, server]) process.kill(id, "SIGCONT");
    }
    await Promise.all(mints);
    await runInRestoredCity(`${file}2`, [], async (city) => {
      await waitUntil("none is pending", async () => !(await listResults(city)).includes("PENDING"));
      const results = await listResults(city);
      assert.equal(results.length, 10);
      assert.ok(!results.includes("ROLLED_BACK"), `the results are ${results}`);
      assert.equal((await city.get("object", { object: "carl" })).body.balance, 510);
    });
  });
}));
