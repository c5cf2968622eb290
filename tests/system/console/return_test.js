// A return takes exactly the goods that staff have confirmed, once, and its preview has the facts.
import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { runCommand, runInCity, waitUntil } from "./console_city.js";

const reason = "a test";
const initOptions = ["--simulation-node-count", "1"];

const SCRIPT = `
nimbara.define_action("store_cash", function(player, amount, stash) nimbara.transfer_money(player, stash, amount) end)
nimbara.define_action("take_cash", function(player, amount, stash) nimbara.transfer_money(stash, player, amount) end)
nimbara.define_action("pack_sandwich", function(player)
  local bag = nimbara.mint_item(player, "sandwich")
  nimbara.mint_item(bag, "coffee", 3)
  nimbara.transfer_money(player, bag, 20)
  return bag
end)
nimbara.define_action("sell_sandwich", function(player, bag, buyer)
  nimbara.transfer_item(bag.items[1], bag, player, 2)
  nimbara.transfer_money(bag, player, 5)
  nimbara.transfer_item(bag, player, buyer)
  nimbara.transfer_money(buyer, player, 40)
end)
`;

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

async function expectConflict(city, values, expectedResult) {
  const { status, body } = await city.post("return", values);
  assert.deepEqual([status, body.result], [409, expectedResult], JSON.stringify(body));
  return body.preview;
}

// Returns the arguments that confirm all of the source whose description matches `pattern`.
function selectSource({ as_of_sequence, sources }, pattern) {
  const { from, item, quantity, amount } = sources.find(({ description }) => pattern.test(description));
  return { as_of_sequence, from: `id:${from.id}`, item: item && `id:${item.id}`, quantity, amount };
}

async function confirmReturn(city, values, pattern, overrides = {}) {
  const preview = await expectConflict(city, values, "CONFIRMATION_REQUIRED");
  return (await city.runOperation("return", { ...values, ...selectSource(preview, pattern), ...overrides })).detail;
}

async function spawnStash(city, { location: { x, y } }) {
  return BigInt((await city.runOperation("spawn", { type: "container", name: "Locker", x, y })).object);
}

function formatTotals(totals) {
  return totals.map(({ player, stored_count, taken_count, returned_count }) => `${player.key} ${stored_count}/${taken_count}/${returned_count}`);
}

await test("returns", (context) => runInCity({ initOptions }, async (city) => {
  let theft;
  fs.writeFileSync(`${city.directory}/scripts/goods.lua`, SCRIPT);
  await city.loadScript();

  await context.test("a theft from a shared stash is taken from the thief, once", async () => {
    const [roommate, coffee] = await connectWithCoffee(city, "roommate", 2);
    const [victim, victimCoffee] = await connectWithCoffee(city, "victim", 2);
    const [thief] = await connectWithCoffee(city, "thief", 4);
    const stash = await spawnStash(city, victim);
    assert.ok((await roommate.actions.store(stash, coffee, 2)).isOk);
    assert.ok((await victim.actions.store(stash, victimCoffee, 2)).isOk);
    for (const player of [thief, roommate]) assert.ok((await player.actions.take(stash, coffee, 2)).isOk);
    await waitForHistory(city);
    const listWithdrawals = async (values) => (await city.get("history", { object: "victim", ...values })).body.entries.filter(({ action }) => action === "take");
    const withdrawals = await listWithdrawals();
    assert.deepEqual(withdrawals.map(({ destination_root }) => destination_root.key), ["account:thief", "account:roommate"]);
    assert.deepEqual(formatTotals(withdrawals[1].stash_totals), ["account:roommate 2/2/0", "account:victim 2/0/0", "account:thief 0/2/0"]);
    assert.deepEqual(await listWithdrawals({ before: withdrawals[1].sequence, limit: 1 }), [withdrawals[0]]);

    theft = { account: "victim", transfer: withdrawals[0].sequence, reason };
    await expectRefusal(city, { ...theft, account: "thief" }, /lost nothing/);
    const confirmation = { ...theft, ...selectSource(await expectConflict(city, theft, "CONFIRMATION_REQUIRED"), /thief/) };
    await expectRefusal(city, { ...confirmation, quantity: 3 }, /at most 2 x Coffee from thief/);
    await expectRefusal(city, { ...confirmation, from: "roommate" }, /`from` names another holder/);
    await expectRefusal(city, { ...confirmation, from: null }, /needs `from`/);
    await expectRefusal(city, { ...confirmation, item: null, quantity: null, amount: 1 }, /at most 0 cash/);
    await expectRefusal(city, { ...confirmation, as_of_sequence: 1e9 }, /the history ends at/);
    const responses = await Promise.all(Array.from({ length: 6 }, () => city.post("return", confirmation)));
    assert.deepEqual(responses.filter(({ status }) => status === 200).map(({ body }) => body.detail), ["2 x Coffee from thief"]);
    await waitForStacks(city, { roommate: "2", victim: "2", thief: "4" });
    for (const account of ["victim", "roommate"]) await expectRefusal(city, { ...confirmation, account }, /returned already/);
    const [returned, other] = await listWithdrawals();
    assert.deepEqual([returned.return_state, other.return_state], ["complete", undefined]);
    assert.equal(formatTotals(other.stash_totals)[1], "account:victim 2/0/2");
  });

  await context.test("cash leaves a shared stash only after a preview of its totals", async () => {
    const [saver, robber] = [await city.connectPlayer("saver"), await city.connectPlayer("robber")];
    const stash = await spawnStash(city, saver);
    assert.ok((await saver.actions.call("store_cash", 100, stash)).isOk);
    const values = { account: "robber", from: `id:${stash}`, amount: 10, reason };
    await waitForHistory(city);
    const { as_of_sequence, sources } = await expectConflict(city, values, "CONFIRMATION_REQUIRED");
    assert.deepEqual(formatTotals(sources[0].stash_totals), ["account:saver 100/0/0"]);
    assert.ok((await robber.actions.call("take_cash", 30, stash)).isOk);
    const robbery = await findTransfer(city, "robber", "script");
    await expectConflict(city, { ...values, as_of_sequence }, "PREVIEW_OUTDATED");
    assert.equal((await findTransfer(city, "saver", "script")).transfer, robbery.transfer);

    assert.ok((await robber.actions.call("store_cash", 10, stash)).isOk);
    await waitForHistory(city);
    const { receipts } = (await city.get("trace", { account: "saver", transfer: robbery.transfer })).body;
    assert.deepEqual(receipts.map(({ balance }) => balance), [10]);
    assert.equal(await confirmReturn(city, { ...robbery, account: "saver" }, /robber/, { amount: 20 }), "20 cash from robber; 10 of 30 not returned");
  });

  await context.test("the command shows what a bag's buyer paid and what it lacks, and each part returns once", async () => {
    const [owner, seller, buyer] = [await city.connectPlayer("owner"), await city.connectPlayer("seller"), await city.connectPlayer("buyer")];
    const bag = (await owner.actions.call("pack_sandwich")).detail;
    assert.ok((await owner.actions.give(seller.self, bag)).isOk);
    assert.ok((await seller.actions.call("sell_sandwich", bag, buyer.self)).isOk);
    await waitForHistory(city);
    const gift = await findTransfer(city, "owner", "give");
    const commandLine = ["return", "owner", "--transfer", `${gift.transfer}`, "--reason", reason];

    const { exitCode, stdout, stderr } = await city.runStaffCommand(...commandLine);
    assert.equal(exitCode, 1);
    assert.match(stderr, /CONFIRMATION_REQUIRED, the goods have moved/);
    assert.match(stdout, /Source: up to 1 x Sandwich \(with 15 cash, 1 x Coffee\) from buyer\n.*\n {2}No longer contains: 2 x Coffee, 5 cash/);
    assert.match(stdout, /Paid in entry \d+, 40 cash from account:buyer to account:seller/);
    assert.equal((await city.runStaffCommand("trace", ...commandLine.slice(1, 4))).stdout, stdout);
    const options = stdout.match(/Source: up to 1 x Sandwich[^]*?Confirm with: (.*)/)[1].split(" ");
    assert.match((await city.runStaffCommand(...commandLine, ...options)).stdout, /OK, .* from buyer; 2 x Coffee, 5 cash not returned/);
    assert.equal(await confirmReturn(city, gift, /Coffee/), "2 x Coffee from seller; 5 cash not returned");
    assert.equal(await confirmReturn(city, gift, /cash/), "5 cash from seller");
    await expectRefusal(city, gift, /returned already/);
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

    const { sources } = await expectConflict(city, gift, "CONFIRMATION_REQUIRED");
    assert.deepEqual(sources.map(({ from, traced_count }) => [from.account, traced_count]), [["bob", 2], ["carl", 1]]);
    assert.equal(await confirmReturn(city, gift, /carl/, { quantity: 1 }), "1 x Coffee from carl; 3 of 4 not returned");
    await confirmReturn(city, gift, /bob/);
    await waitForStacks(city, { ada: "1,2", bob: "", carl: "5" });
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
