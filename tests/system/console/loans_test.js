// The history, returns, lookups and backups of four shards, while loans and key claims are in flight.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import { test } from "node:test";
import { sleep } from "../../audit/support.js";
import { EXECUTABLE } from "../typescript/local_city.js";
import { ConsoleCity, runCommand, runInCity, waitForBackupFile, waitUntil } from "./console_city.js";

const reason = "a test";
const PROCESS_COUNTS = ["--replica-count", "1", "--simulation-node-count", "4", "--gateway-count", "1"];
const POSITIONS = { ada: [100, 100], bob: [3900, 100], carl: [100, 3900], dora: [3900, 3900] };
const ACCOUNTS = Object.keys(POSITIONS);
const ACTION_INTERVAL_MS = 110; // Below the limit of 10 actions per second.
const [INITIAL_BALANCE, INITIAL_GEM_COUNT, GEM_PRICE] = [100_000, 10_000, 3];

const WORLD = `
bounds_m = [0, 0, 4000, 4000]
new_character = { balance = ${INITIAL_BALANCE} }
spawn_points = [{ position_m = [100, 100] }]
types.gem = { kind = "item", max_stack_size = 1000000 }
types.receipt = { kind = "item" }
`;

const SCRIPT = `
nimbara.define_action("prepare", function(player, position)
  nimbara.mint_item(player, "gem", ${INITIAL_GEM_COUNT})
  nimbara.teleport(player, position)
end)

nimbara.define_action("buy_gem", function(buyer, order)
  local seller = nimbara.find_by_key("account:" .. order.seller)
  nimbara.transfer_money(buyer, seller, ${GEM_PRICE})
  nimbara.transfer_item(nimbara.find_item(seller, "gem"), seller, buyer, 1)
  nimbara.claim_key(nimbara.mint_item(seller, "receipt", 1, { name = order.key }), order.key)
end)
`;

const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);
const listItems = (holder, type) => holder.contents.filter((item) => item.type === type);
const countGems = (holder) => sumValues(listItems(holder, "gem").map(({ quantity }) => quantity));
let orderCount = 0;

async function buyGem(buyer, seller) {
  assert.equal((await buyer.actions.call("buy_gem", { seller, key: `receipt:${++orderCount}` })).code, "ok");
}

// No trade changes a player's total value, so a lookup that mixes two of its states fails this.
async function lookUpTrader(city, account) {
  const { status, body } = await city.get("object", { object: account });
  assert.equal(status, 200, body.error);
  assert.equal(body.balance + GEM_PRICE * countGems(body), INITIAL_BALANCE + GEM_PRICE * INITIAL_GEM_COUNT);
  return body;
}

// Asserts that the history has each saved trade once, and returns the number of trades.
async function checkTrades(city) {
  let [tradeCount, totalBalance] = [0, 0];
  for (const account of ACCOUNTS) {
    // A staff command waits for the restore of its target, and its result for the history.
    await city.runOperation("revive", { account });
    const trader = await waitUntil(`each receipt of ${account} has its key`, async () => {
      const state = await lookUpTrader(city, account);
      return listItems(state, "receipt").every(({ key, name }) => key === name) && state;
    });
    const { entries } = (await city.get("history", { object: account, limit: 10_000 })).body;
    const countEntries = (name, side) => entries.filter((entry) => entry.name === name && entry[side].id === trader.id).length;
    assert.equal(entries.find(({ action }) => action === "registration").balance, INITIAL_BALANCE);
    const receipts = listItems(trader, "receipt");
    const purchaseCount = countGems(trader) - INITIAL_GEM_COUNT + receipts.length;
    assert.equal(countEntries("transfer.units", "source_root"), receipts.length);
    assert.equal(countEntries("transfer.cash", "destination_root"), receipts.length);
    assert.equal(countEntries("transfer.units", "destination_root"), purchaseCount);
    assert.equal(countEntries("transfer.cash", "source_root"), purchaseCount);
    for (const { id, key } of receipts) {
      await waitUntil(`${key} resolves to ${id}`, async () => (await city.get("object", { object: key }, { token: city.tokens.viewer })).body.id === id);
    }
    tradeCount += receipts.length;
    totalBalance += trader.balance;
  }
  assert.equal(totalBalance, ACCOUNTS.length * INITIAL_BALANCE);
  return tradeCount;
}

await test("the console of four shards", async (context) => {
  const city = new ConsoleCity();
  context.after(() => city.stop());
  fs.mkdirSync(`${city.directory}/scripts`);
  fs.writeFileSync(`${city.directory}/world.toml`, WORLD);
  fs.writeFileSync(`${city.directory}/scripts/trade.lua`, SCRIPT);
  await city.start({ initOptions: ["--shard-count", "4", ...PROCESS_COUNTS] });
  const players = {};
  for (const [account, [x, y]] of Object.entries(POSITIONS)) {
    players[account] = await city.connectPlayer(account);
    assert.equal((await players[account].actions.call("prepare", { x, y })).code, "ok");
  }

  // `sellers` has each buyer's seller.
  const runDuringTrades = async (sellers, run) => {
    let isRunning = true;
    const trades = Object.entries(sellers).map(async ([buyer, seller]) => {
      while (isRunning) await Promise.all([buyGem(players[buyer], seller), sleep(ACTION_INTERVAL_MS)]);
    });
    await Promise.all([run().finally(() => (isRunning = false)), ...trades]);
  };
  const backups = [];

  await context.test("lookups are whole, and the history has each trade once", async () => {
    const [file, directory] = [`${city.directory}/city.backup`, `${city.directory}/backups`];
    // Returns a lower bound of the saved trades.
    const lookUpDuringTrades = async (minOrderCount) => {
      await waitUntil(`${minOrderCount} trades have started`, async () => {
        await lookUpTrader(city, ACCOUNTS[orderCount % ACCOUNTS.length]);
        return orderCount >= minOrderCount;
      }, 180_000);
      return orderCount - ACCOUNTS.length;
    };
    fs.mkdirSync(directory);
    const backup = spawn(EXECUTABLE, ["backup", city.directory, "-o", directory, "--continuous", "--interval", "1s"], { stdio: "ignore" });
    const exit = once(backup, "exit");
    try {
      await waitForBackupFile(directory);
      await runDuringTrades({ ada: "bob", bob: "carl", carl: "dora", dora: "ada" }, async () => {
        backups.push({ confirmedCount: await lookUpDuringTrades(20), path: file, options: [] });
        assert.equal((await runCommand(["backup", city.directory, "-o", file])).exitCode, 0);
        backups.push({ confirmedCount: await lookUpDuringTrades(40), path: directory, options: ["--at", new Date().toISOString()] });
      });
      await waitForBackupFile(directory);
    } finally {
      backup.kill("SIGTERM");
      await exit;
    }
    assert.equal(await checkTrades(city), orderCount);
  });

  await context.test("a restore completes the loans and key claims of its cut", async () => {
    for (const { path, options, confirmedCount } of backups) {
      await runInCity({ backup: path, initOptions: [...PROCESS_COUNTS, ...options] }, async (restored) => {
        assert.ok((await checkTrades(restored)) >= confirmedCount);
      });
    }
  });

  await context.test("a trade is returned once from a player who is lent repeatedly", async () => {
    await buyGem(players.dora, "ada");
    await city.runOperation("revive", { account: "ada" });
    const before = await lookUpTrader(city, "ada");
    const { entries } = (await city.get("history", { object: "ada" })).body;
    const values = { account: "ada", transfer: entries.findLast(({ name }) => name === "transfer.units").sequence, reason };
    await runDuringTrades({ bob: "dora", carl: "dora" }, async () => {
      assert.equal((await city.runOperation("return", values)).detail, "1 x gem from dora");
      assert.match((await city.post("return", values)).body.error, /returned already/);
    });
    await waitUntil("ada has the gem", async () => countGems((await city.get("object", { object: "ada" })).body) === countGems(before) + 1);
    for (const account of ["bob", "carl"]) await lookUpTrader(city, account);
    // Four lookups are no snapshot, so the console must first have the last trades, as in checkTrades.
    for (const account of ACCOUNTS) await city.runOperation("revive", { account });
    const traders = await Promise.all(ACCOUNTS.map((object) => city.get("object", { object })));
    assert.equal(sumValues(traders.map(({ body }) => countGems(body))), ACCOUNTS.length * INITIAL_GEM_COUNT);
  });
});
