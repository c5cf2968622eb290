// An action with an idempotency key takes effect once, whenever a process is killed.
import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { Random, sleep } from "../../audit/support.js";
import { runInCity, waitUntil } from "./console_city.js";

const makePayment = (amount) => ({ action: "pay", account: "ada", arguments: { amount } });

// The launcher restarts it. The search fails while the launcher reaps another child.
async function killProcess(city, subcommand) {
  const findProcess = async () => city.findProcess(subcommand);
  process.kill(await waitUntil(`${subcommand} runs`, () => findProcess().catch(() => null)), "SIGKILL");
}

function waitForConsole(city) {
  return waitUntil("the console answers", async () => (await city.get("players").catch(() => ({}))).status === 200);
}

function waitForPending(city, count) {
  const countPending = async () => (await city.get("log")).body.operations.filter(({ result }) => result === "PENDING").length;
  return waitUntil(`${count} operations are pending`, async () => (await countPending()) === count);
}

await test("idempotency keys", (context) => runInCity({ initOptions: ["--simulation-node-count", "1"] }, async (city) => {
  await city.loadScript();
  const ada = await city.connectPlayer("ada");
  const { integration, administrator } = city.tokens;
  const pay = (amount, key, token = integration) => city.finishOperation("invoke", makePayment(amount), key, token);
  // A further payment's result has the balance after every earlier action.
  let balanceCheckCount = 0;
  const readBalance = async () => (await pay(1, `check-${balanceCheckCount}`)).detail - ++balanceCheckCount;

  await context.test("a repeated key gets the first result, and other arguments are an error", async () => {
    const operations = await Promise.all(Array.from({ length: 8 }, () => pay(10, "order-1")));
    for (const operation of operations) assert.deepEqual(operation, { ...operations[0], result: "OK", detail: 510 });
    const reordered = '{"arguments": {"amount": 10}, "account": "ada", "action": "pay"}';
    assert.deepEqual((await city.post("invoke", reordered, { key: "order-1", token: integration })).body, operations[0]);
    assert.equal((await city.post("invoke", makePayment(11), { key: "order-1", token: integration })).status, 422);
    assert.equal((await city.post("invoke", makePayment(10), { token: integration })).status, 400);
    assert.equal((await pay(10, "order-1", administrator)).detail, 520, "each member has its own keys");
    assert.equal(await readBalance(), 520);
  });

  await context.test("a kill between sending and answering", async () => {
    const node = city.findProcess("simulate");
    process.kill(node, "SIGSTOP");
    const payment = pay(100, "order-2");
    const grant = city.finishOperation("mint", { account: "ada", amount: 1000, reason: "a test" });
    try {
      await waitForPending(city, 2);
      process.kill(city.findProcess("console"), "SIGSTOP");
    } finally {
      process.kill(node, "SIGCONT");
    }
    // The actions apply unless the console was stopped between their commit and their sending.
    await waitUntil("both have applied", () => ada.privateState.balance >= 1620, 10_000).catch(() => {});
    await killProcess(city, "console");
    assert.deepEqual([(await payment).result, (await grant).result], ["OK", "OK"]);
    assert.equal(await readBalance(), 1620);
  });

  await context.test("kills at random times under load", async () => {
    const random = new Random(1);
    const balances = [];
    let isRunning = true;
    const workers = Array.from({ length: 8 }, async (_, worker) => {
      for (let index = 0; isRunning; ++index) balances.push((await pay(1, `load-${worker}-${index}`)).detail);
    });
    for (const subcommand of ["console", "simulate", "console", "gateway", "console", "log", "console", "console"]) {
      const earlierCount = balances.length;
      await waitUntil("payments continue", () => balances.length > earlierCount + 16);
      await sleep(random.drawInteger(0, 100));
      await killProcess(city, subcommand);
    }
    isRunning = false;
    await Promise.all(workers);
    const firstBalance = 1620 + balanceCheckCount + 1;
    assert.deepEqual(balances.sort((first, second) => first - second), balances.map((_, index) => firstBalance + index));
    assert.equal(await readBalance(), 1620 + balances.length);
  });

  await context.test("an old copy of the database repeats no action", async () => {
    const [directory, copy] = [`${city.directory}/console`, `${city.directory}/console-copy`];
    const expectedBalance = (await readBalance()) + 7;
    const node = city.findProcess("simulate");
    process.kill(node, "SIGSTOP");
    const payment = pay(7, "order-3");
    await waitForPending(city, 1).finally(() => {
      fs.cpSync(directory, copy, { recursive: true });
      process.kill(node, "SIGCONT");
    });
    await payment;
    assert.equal(await readBalance(), expectedBalance);

    process.kill(city.findProcess("console"), "SIGSTOP");
    fs.rmSync(directory, { recursive: true });
    fs.renameSync(copy, directory);
    await killProcess(city, "console");
    await waitForConsole(city);
    assert.deepEqual(await pay(7, "order-3"), await payment);
    assert.deepEqual((await city.get("status")).body.operation_gaps, []);
    assert.equal(await readBalance(), expectedBalance);
  });
}));
