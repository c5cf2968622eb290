// Seeded transfers, previews, returns and process kills on two shards. Each return moves the goods of its preview's description or
// nothing, the returns of a transfer stay within its goods, and the history's totals equal the city's. SEED sets the seed, and
// SHARD_COUNT the number of shards. --control omits the kills.
import { Cluster, IS_CONTROL, expectAtMost, expectEqual, teleportPlayer, waitUntil } from "../../harness/index.js";

const ROUND_COUNT = 18;
const KILL_INTERVAL = 3; // In rounds.
const shardCount = Number(process.env.SHARD_COUNT ?? 2);
let seed = Number(process.env.SEED ?? 1);
const drawInteger = (count) => (seed = (seed * 48_271) % 2_147_483_647) % count;
const drawElement = (elements) => elements[drawInteger(elements.length)];

const makeStash = (key, x) => `[placements.${key}]\ntype = "container"\nunique_key = "${key}"\nposition_m = [${x}, 500]\nbalance = 70\n` +
  'items = [{ type = "bag", balance = 9, items = [{ type = "gold", quantity = 25 }] }]\n';
const cluster = await Cluster.start({ shardCount, hasConsole: true,
  tables: `[types.bag]\nkind = "item"\n[types.gold]\nkind = "item"\nmax_stack_size = 20\n${makeStash("west", 500)}${makeStash("east", 1500)}`, script: `
local function list_objects(holder, objects)
  table.insert(objects, holder)
  for _, item in ipairs(holder.items) do list_objects(item, objects) end
  return objects
end
nimbara.on_message("gift", function() end)
nimbara.define_action("emit_marker", function(player, text) nimbara.emit_event("marker", text, {character = player}) end)
nimbara.define_action("change_goods", function(_, values)
  local function select_object(root, number) local objects = list_objects(root, {}) return objects[number % #objects + 1] end
  local source, destination = select_object(values.source, values.first), select_object(values.destination, values.second)
  if destination.type == "gold" then destination = destination.holder end
  local kind, count = values.kind, values.count
  if kind == 0 then nimbara.mint_item(destination, "gold", count)
  elseif kind == 1 then
    local bag = nimbara.mint_item(destination, "bag")
    nimbara.mint_item(bag, "gold", count)
    nimbara.mint_money(bag, count)
  elseif kind == 2 or not source.holder then nimbara.transfer_money(source, destination, count)
  elseif kind == 3 then nimbara.burn_item(source, source.holder, 1)
  elseif kind == 4 then nimbara.split_stack(source, count)
  elseif kind == 5 then nimbara.send_message(values.source, values.destination, "gift", {items = {source}, money = count})
  else nimbara.transfer_item(source, source.holder, destination, math.min(count, source.quantity)) end
end)
nimbara.define_action("burn_cash", function(player, values)
  for _, object in ipairs(list_objects(values.root, {})) do
    if object == values.item then nimbara.burn_money(object, object.balance) end
  end
end)
nimbara.define_action("count_goods", function(_, roots)
  local counts = {}
  for index, root in ipairs(roots) do
    local goods = {cash = 0, bag = 0, gold = 0}
    for _, object in ipairs(list_objects(root, {})) do
      goods.cash = goods.cash + object.balance
      if object ~= root then goods[object.type] = goods[object.type] + object.quantity end
    end
    counts[index] = goods
  end
  return counts
end)` });
const players = await cluster.connectClients("ada", "bob", "eve");
await teleportPlayer(players[1], 1500, 500);
await teleportPlayer(players[2], 1500, 1500);
const stashes = await Promise.all(["west", "east"].map((key) => cluster.requireApi(`object?object=${key}`)));
const roots = [...players.map(({ self }) => self.id), ...stashes.map(({ id }) => BigInt(id))];
await cluster.requireApi("announce", { text: "This registers the console's character, which has cash too." });
const [{ actor: consoleCharacter }] = (await cluster.requireApi("events?names=staff_action&after=0")).entries;

const makeGoods = () => ({ bag: 0, cash: 0, gold: 0 });

function addGoods(goods, addedGoods, factor = 1) {
  for (const name of Object.keys(goods)) goods[name] += factor * addedGoods[name];
  return goods;
}

function getEntryGoods({ item_name, quantity, balance, contents = [] }) {
  const goods = makeGoods();
  for (const item of [{ name: item_name, quantity, balance }, ...contents]) {
    goods.cash += item.balance;
    if (item.quantity) goods[item.name] += item.quantity;
  }
  return goods;
}

// `description` is a text like "1 x bag (with 9 cash) (without 2 x gold) from ada".
function parseGoods(description) {
  const goods = makeGoods();
  for (const [, count, name] of description.split("(without")[0].matchAll(/(\d+) (?:x )?(bag|cash|gold)/g)) goods[name] += Number(count);
  return goods;
}

async function changeGoods(changeCount) {
  for (let index = 0; index < changeCount; ++index) {
    await drawElement(players).actions.call("change_goods", { source: drawElement(roots), destination: drawElement(roots),
      first: drawInteger(1000), second: drawInteger(1000), kind: drawInteger(11), count: 1 + drawInteger(8) });
  }
}

const countGoods = () => waitUntil("a script reads every root", async () => (await players[0].actions.call("count_goods", [...roots, BigInt(consoleCharacter.id)])).detail);
const entries = [];

// Cluster.waitForHistory would exceed the rate limit of chat.
async function waitForMarker(player) {
  const text = `marker ${performance.now()}`;
  await waitUntil("the marker is emitted", async () => (await player.actions.call("emit_marker", text)).isOk);
  await cluster.waitForEntry(`id:${player.self.id}`, ({ payload }) => payload === text);
}

// Returns each root's goods once no message has any.
async function expectEqualTotals() {
  const signs = { "transfer.create": 1, "transfer.mint": 1, "transfer.delete": -1 };
  const countEntries = (expectedName) => entries.filter(({ name }) => name === expectedName).length;
  await Promise.all(players.map(waitForMarker));
  await waitUntil("every message is delivered", async () => {
    entries.push(...(await cluster.requireApi(`events?names=transfer.*&after=${entries.at(-1)?.sequence ?? 0}&limit=1000`)).entries);
    return countEntries("transfer.send") === countEntries("transfer.deliver");
  });
  const counts = await countGoods();
  expectEqual("the history's totals", entries.reduce((sum, entry) => addGoods(sum, getEntryGoods(entry), signs[entry.name] ?? 0), makeGoods()),
    counts.reduce((sum, goods) => addGoods(sum, goods), makeGoods()));
  return counts;
}

function requestReturn(values, idempotencyKey) {
  return waitUntil("the return has a result", async () => {
    const response = await cluster.callApi("return", values, { "Idempotency-Key": idempotencyKey }).catch(() => ({}));
    return [200, 400, 409].includes(response.status) && response;
  });
}

async function restartProcess(killIndex) {
  const shard = drawInteger(shardCount);
  const name = ["console", `node-${shard}`, await cluster.findLeaderName(shard)][killIndex % 3];
  await cluster.stopProcesses(name);
  cluster.startProcesses(name);
  await cluster.waitForConsole();
}

const isReturnable = ({ name, source_root, destination_root }) =>
  /move|units|cash|deliver/.test(name) && source_root.id !== destination_root.id;
const returnedGoods = new Map(); // By the transfer's sequence.
let successCount = 0;
await changeGoods(40);
for (let round = 0; round < ROUND_COUNT;) {
  await changeGoods(2);
  await expectEqualTotals();
  const transfer = drawElement(entries.filter((entry) => isReturnable(entry) && (round % 2 === 0 || entry.contents)).slice(-4));
  if (!transfer) continue;
  const candidates = roots.slice(0, players.length).filter((id) => id !== BigInt(transfer.destination_root.id));
  const recipient = candidates.find((id) => id === BigInt(transfer.source_root.id)) ?? drawElement(candidates);
  const account = ["ada", "bob", "eve"][roots.indexOf(recipient)];
  const { as_of_sequence, sources } = await cluster.requireApi(`trace?account=${account}&transfer=${transfer.sequence}`);
  const source = drawElement(sources.slice(0, 2).filter(({ description }) => !description.includes(" more")));
  if (!source) continue;
  const { from, root = from, item, quantity, amount, description } = source;
  if (source.has_contents && round % 4 === 1) await players[0].actions.call("burn_cash", { root: BigInt(from.id), item: BigInt(item.id) });
  else await changeGoods(drawInteger(3));
  const expectedCounts = await expectEqualTotals();
  const [{ status, body }] = await Promise.all([
    requestReturn({ account, transfer: transfer.sequence, as_of_sequence, from: `id:${from.id}`, item: item && `id:${item.id}`, quantity, amount, reason: "theft" }, `${round}`),
    ++round % KILL_INTERVAL === 0 && !IS_CONTROL && restartProcess(round / KILL_INTERVAL),
  ]);
  console.log(`Entry ${transfer.sequence}, ${description}: ${body.result ?? body.error}`);
  if (status === 200) {
    ++successCount;
    const goods = parseGoods(description);
    addGoods(expectedCounts[roots.indexOf(recipient)], goods);
    addGoods(expectedCounts[roots.indexOf(BigInt(root.id))], goods, -1);
    returnedGoods.set(transfer.sequence, addGoods(goods, returnedGoods.get(transfer.sequence) ?? makeGoods()));
    for (const [name, limit] of Object.entries(getEntryGoods(transfer))) expectAtMost(`the returned ${name}`, goods[name], limit);
  }
  expectEqual("the list of each root's goods", await expectEqualTotals(), expectedCounts);
}
expectAtMost("the number of refused returns", ROUND_COUNT - successCount, ROUND_COUNT / 2);
