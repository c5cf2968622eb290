// The return of a transfer takes exactly its goods, from their present holders, once.
import assert from "node:assert/strict";
import { test } from "node:test";
import { runCommand, runInCity, waitUntil } from "./console_city.js";

const reason = "a test";
const initOptions = ["--simulation-node-count", "1"];

async function listStackSizes(city, object) {
  return (await city.get("object", { object })).body.contents?.map(({ quantity }) => quantity).sort().join();
}

// `expected` has each holder's stack sizes, like "1,4".
async function waitForStacks(city, expected) {
  for (const [holder, sizes] of Object.entries(expected)) {
    await waitUntil(`${holder} has [${sizes}]`, async () => (await listStackSizes(city, holder)) === sizes);
  }
}

async function connectWithCoffee(city, account, quantity) {
  const player = await city.connectPlayer(account);
  await city.runOperation("mint", { account, type: "coffee", quantity, reason });
  return [player, await waitUntil(`${account} has coffee`, () => player.privateState.inventory[0])];
}

// Returns the arguments of a return of the account's latest transfer with that cause.
async function findTransfer(city, account, cause) {
  const isMatch = ({ action, source_root, destination_root }) => action === cause && source_root && destination_root;
  const entry = await waitUntil(`${account} has a ${cause}`, async () => (await city.get("history", { object: account })).body.entries.findLast(isMatch));
  return { account, transfer: entry.sequence, reason };
}

// The history is in log order, so it then has every earlier action too.
async function waitForHistory(city) {
  await city.runOperation("announce", { text: reason });
}

async function expectRefusal(city, values, pattern) {
  assert.match((await city.post("return", values)).body.error, pattern);
}

await test("returns", (context) => runInCity({ initOptions }, async (city) => {
  let theft;

  await context.test("a theft from a stash is taken from the thief's stack, once", async () => {
    const [victim, coffee] = await connectWithCoffee(city, "victim", 3);
    const [thief] = await connectWithCoffee(city, "thief", 4);
    const { object } = await city.runOperation("spawn", { type: "container", x: victim.location.x, y: victim.location.y });
    const stash = await waitUntil("the stash is visible", () => victim.objects.get(BigInt(object)));
    assert.ok((await victim.actions.store(stash, coffee, 3)).isOk);
    assert.ok((await thief.actions.take(stash, coffee)).isOk);

    await expectRefusal(city, await findTransfer(city, "victim", "store"), /return the entry that took them out/);
    theft = await findTransfer(city, "victim", "take");
    await expectRefusal(city, { ...theft, account: "thief" }, /lost nothing/);
    await expectRefusal(city, { ...theft, quantity: 2 }, /at most 1 x Coffee from thief/);
    await expectRefusal(city, { ...theft, from: object }, /can take 1 x Coffee from thief/);
    const responses = await Promise.all(Array.from({ length: 6 }, () => city.post("return", theft)));
    assert.deepEqual(responses.map(({ body }) => body.detail).filter(Boolean), ["1 x Coffee from thief"]);
    await waitForStacks(city, { victim: "1", thief: "4", [object]: "2" });
    await waitForHistory(city);
    await expectRefusal(city, theft, /returned already/);
  });

  await context.test("units are followed through a split, a merge, a message and consumption", async () => {
    const [ada, coffee] = await connectWithCoffee(city, "ada", 4);
    const [bob, bobStack] = await connectWithCoffee(city, "bob", 1);
    const [carl, carlStack] = await connectWithCoffee(city, "carl", 5);
    assert.ok((await ada.actions.give(bob.self, coffee, 4)).isOk);
    const gift = await findTransfer(city, "ada", "give");
    assert.ok((await bob.actions.consume(bobStack, 2)).isOk);
    assert.ok((await bob.actions.remoteGive(carl.self, bobStack, 1)).isOk);
    const received = await waitUntil("carl has two stacks", () => carl.privateState.inventory.find(({ id }) => id !== carlStack.id));
    assert.ok((await carl.actions.mergeStacks(received, carlStack)).isOk);
    await waitForHistory(city);
    const onwardGift = await findTransfer(city, "bob", "message");

    await expectRefusal(city, gift, /2 x Coffee from bob .*, 1 x Coffee from carl .*; repeat it with each `item`/);
    assert.equal((await city.runOperation("return", { ...gift, from: "carl" })).detail, "1 x Coffee from carl; 3 of 4 not returned");
    await city.runOperation("return", gift);
    await waitForStacks(city, { ada: "1,2", bob: "", carl: "5" });
    for (const values of [gift, onwardGift]) await expectRefusal(city, values, /no other holder has the goods/);
    await expectRefusal(city, { account: "ada", item: `id:${carlStack.id}`, reason }, /quantity is required: the item is a stack of 5/);
  });

  await context.test("a payment is returned once, although the console crashes meanwhile", async () => {
    const [payer, payee] = [await city.connectPlayer("payer"), await city.connectPlayer("payee")];
    assert.ok((await payer.actions.remotePay(payee.self, 100)).isOk);
    const payment = await findTransfer(city, "payer", "message");
    const node = city.findProcess("simulate");
    process.kill(node, "SIGSTOP");
    const operation = city.runOperation("return", payment);
    try {
      await waitUntil("it is pending", async () => (await city.get("log")).body.operations[0].result === "PENDING");
      process.kill(city.findProcess("console"), "SIGKILL");
      await waitUntil("a second return is refused", async () => /is pending/.test((await city.post("return", payment).catch(() => null))?.body.error));
    } finally {
      process.kill(node, "SIGCONT");
    }
    assert.equal((await operation).detail, "100 cash from payee");
    await expectRefusal(city, payment, /returned already/);
    assert.equal((await city.get("object", { object: "payee" })).body.balance, 500);
  });

  await context.test("a restored city does not repeat a return", async () => {
    const backup = `${city.directory}/city.backup`;
    assert.equal((await runCommand(["backup", city.directory, "-o", backup])).exitCode, 0);
    await runInCity({ backup, initOptions }, async (restored) => {
      await waitForStacks(restored, { thief: "4" });
      await expectRefusal(restored, theft, /returned already/);
    });
  });
}));
