// Seeded thefts, repayments and returns on two shards. In the model, the returns give each victim exactly its first units back.
// With --bags, a stolen bag returns with exactly its first contents, whatever its holders add and repack. SEED sets the seed.
// --control omits the steps between the thefts and the returns.
// Variants: --bags
import { createHash } from "node:crypto";
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, teleportPlayer, waitUntil } from "../harness/index.js";

const ROUND_COUNT = 6;
const cluster = await Cluster.start({ hasConsole: true, shardCount: 2,
  tables: '[types.bag]\nkind = "item"\n[types.pouch]\nkind = "item"\n[types.gold]\nkind = "item"\nmax_stack_size = 1000', script: `
local function count_gold(holder)
  local count = 0
  for _, item in ipairs(holder.items) do count = count + (item.type == "gold" and item.quantity or 0) + count_gold(item) end
  return count
end
local function move_gold(source, destination, count) nimbara.transfer_item(nimbara.find_item(source, "gold"), source, destination, count) end
local function define_step(name, run_step)
  nimbara.define_action(name, function(player, values) return run_step(player, values.count, values.target) end)
end
nimbara.define_action("count_gold", count_gold)
for _, name in ipairs({ "lose", "pass" }) do define_step(name, function(player, count, target) move_gold(player, target, count) end) end
define_step("pass_packed", function(player, count, target)
  local pouch = nimbara.mint_item(player, "pouch")
  move_gold(player, pouch, count)
  nimbara.transfer_item(pouch, player, target)
end)
local function define_bag_step(name, run_step)
  define_step(name, function(player, count, target) return run_step(player, nimbara.find_item(player, "bag"), count, target) end)
end
define_bag_step("pass_bag", function(player, bag, _, target) nimbara.transfer_item(bag, player, target) end)
define_bag_step("add_gold", move_gold)
define_bag_step("mint_gold", function(_, bag, count) nimbara.mint_item(bag, "gold", count) end)
define_bag_step("add_cash", function(player, bag, count) nimbara.transfer_money(player, bag, count) end)
define_bag_step("repack", function(player, bag, count)
  local pouch, gold, cash = nimbara.mint_item(player, "pouch"), nimbara.find_item(bag, "gold"), bag.balance
  if gold then move_gold(bag, pouch, math.min(count, gold.quantity)) end
  nimbara.transfer_item(pouch, player, bag)
  nimbara.transfer_money(bag, player, cash)
  nimbara.transfer_money(player, bag, cash)
end)
define_bag_step("describe_bag", function(_, bag) return { count_gold(bag), bag.balance, nimbara.find_item(bag, "pouch") ~= nil } end)` });

const runStep = (player, name, count, target = player) => callAction(player, name, { count, target: target.self.id });

// Repeats a request that is pending, or was refused with nothing sent.
const callApi = (...parameters) => waitUntil("the console accepts the request", async () => {
  const response = await cluster.callApi(...parameters);
  return ![202, 429, 503].includes(response.status) && response;
});

// Returns whether any goods moved.
async function returnTransfer(account, transfer) {
  for (let index = 0; ; ++index) {
    const [source] = (await callApi(`trace?account=${account}&transfer=${transfer}`)).body.sources;
    if (!source) return index > 0;
    const request = { account, transfer, item: `id:${source.item.id}`, reason: "theft" };
    const { status, body } = await callApi("return", request, { "Idempotency-Key": crypto.randomUUID() });
    expectEqual(`the status of ${account}'s return (${body.error ?? body.result})`, status, 200);
  }
}

async function listLosses(account) {
  const { entries } = (await callApi(`history?object=${account}&limit=1000`)).body;
  const isLoss = ({ name, destination_root }) => /units|move|deliver/.test(name) && destination_root.key !== `account:${account}`;
  return entries.filter(isLoss).map(({ sequence }) => [account, sequence]);
}

async function checkRepayments(drawInteger, accounts, [first, second, thief, accomplice, courier]) {
  const victims = [first, second];
  const debts = [0, 0];
  for (const player of victims) await callAction(player, "mint", { type: "gold", quantity: 100 });
  await callAction(thief, "mint", { type: "gold", quantity: 1 + drawInteger(8) });
  for (let step = 0; step < 16; ++step) {
    const [index, choice, count] = [drawInteger(2), drawInteger(7), 1 + drawInteger(5)];
    if (choice < 3) {
      await runStep(victims[index], "lose", count, thief);
      debts[index] += count;
    } else if (IS_CONTROL || await callAction(thief, "count_gold") <= count) {
      continue;
    } else if (choice === 3) {
      await runStep(thief, "pass", count, accomplice);
    } else if (count <= debts[index]) {
      if (choice === 4) await runStep(thief, "pass", count, courier);
      await runStep(choice === 4 ? courier : thief, choice === 5 ? "pass_packed" : "pass", count, victims[index]);
      debts[index] -= count;
    }
  }
  for (const player of victims) await cluster.waitForHistory(player);
  const losses = [...await listLosses(accounts[0]), ...await listLosses(accounts[1])];
  // A return that takes units from a repaid victim makes that victim's loss unpaid again.
  for (let hasMovedGoods = true; hasMovedGoods;) {
    hasMovedGoods = false;
    for (const pending = [...losses]; pending.length > 0;) {
      if (await returnTransfer(...pending.splice(drawInteger(pending.length), 1)[0])) hasMovedGoods = true;
    }
  }
  for (const [index, victim] of victims.entries()) expectEqual(`the unit count of ${accounts[index]}`, await callAction(victim, "count_gold"), 100);
}

async function checkBag(drawInteger, [account], [victim, ...holders]) {
  for (const player of [victim, ...holders]) await callAction(player, "mint", { type: "gold", quantity: 100 });
  await callAction(victim, "mint", { type: "bag" });
  for (const step of ["add_gold", "add_cash"]) await runStep(victim, step, 10);
  await runStep(victim, "pass_bag", 0, holders[0]);
  for (let index = 0; index < (IS_CONTROL ? 0 : 12); ++index) {
    const step = ["add_gold", "mint_gold", "add_cash", "repack", "pass_bag"][drawInteger(5)];
    await runStep(holders[0], step, 1 + drawInteger(5), holders[1]);
    if (step === "pass_bag") holders.push(holders.shift());
  }
  await cluster.waitForHistory(holders[0]);
  const unitCount = await callAction(holders[0], "count_gold");
  await returnTransfer(...(await listLosses(account))[0]);
  expectEqual(`the units, cash and added pouch in the bag of ${account}`, await runStep(victim, "describe_bag", 0), [10, 10, false]);
  expectEqual("the last holder's unit count", await callAction(holders[0], "count_gold"), unitCount - 10);
}

await Promise.all(Array.from({ length: ROUND_COUNT }, async (_, round) => {
  let drawCount = 0;
  const drawInteger = (limit) => createHash("sha256").update(`${process.env.SEED ?? 1} ${round} ${++drawCount}`).digest().readUInt32LE() % limit;
  const accounts = ["first", "second", "thief", "accomplice", "courier"].map((name) => `${name}${round}`);
  const players = await cluster.connectClients(...accounts);
  for (const player of players) if (drawInteger(2) === 0) await teleportPlayer(player, 1500, 50);
  await (hasOption("--bags") ? checkBag : checkRepayments)(drawInteger, accounts, players);
}));
