// A city kept the shard count of `init` for good. This one goes from 1 to 4, 2, 4 and 1 shards, from backups that are
// taken under load. Each result must equal a replay of the logs and a plain restore, and serve its players.
// Takes about 60 s.
import assert from "node:assert/strict";
import fs from "node:fs";
import { ProcessGroup } from "../../../support/process_group.js";
import { COMMON_SCRIPT, Cluster, PLATE_WORLD, allocateAddress, callAction, expectEqual, makeWorldFile, pollCondition, requireCommand, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { Ledger, dumpShards } from "../../harness/ledger.js";

const files = {
  "world.toml": makeWorldFile(`${PLATE_WORLD.tables}
beat_count = { type = "integer" }
[types.listing]
kind = "record"
fields.price = { type = "integer" }
indexes.by_price = { fields = ["price"] }
[types.ring]
kind = "item"`),
  "scripts/common.lua": COMMON_SCRIPT,
  "scripts/main.lua": `${PLATE_WORLD.script}
nimbara.define_action("find_key", function(_, key) return nimbara.find_by_key(key) end)
nimbara.define_action("start_timer", function(_, car) nimbara.set_timer(car, "beat", 0.2) end)
nimbara.on_timer("beat", function(car)
  car.fields.beat_count = car.fields.beat_count + 1
  nimbara.set_timer(car, "beat", 0.2)
end)
nimbara.define_action("count_beats", function(_, car) return car.fields.beat_count end)
nimbara.define_action("collect", function(player, key) nimbara.transfer_money(nimbara.find_by_key(key), player, 1) end)
nimbara.define_action("add_listing", function(_, price) nimbara.create_object("listing", {fields = {price = price}}) end)
nimbara.define_action("list_prices", function()
  local prices = {}
  for index, entry in ipairs((nimbara.query_index("listing", "by_price", {limit = 100}))) do prices[index] = entry.object.fields.price end
  return table.concat(prices, ",")
end)`,
};
const HOMES = [[300, 300], [300, 1700], [1700, 300], [1700, 1700]];
const ACCOUNTS = HOMES.map((_, index) => `player${index}`);

const cluster = await Cluster.start({ files, hasConsole: true });
const scratchDirectory = new ProcessGroup().directory;
const ledger = new Ledger();
const cars = new Map(); // By plate.
const prices = [];

const [sleeper] = await cluster.connectClients("sleeper", "cheater");
await teleportPlayer(sleeper, 1800, 1800);
await callAction(sleeper, "mint", { type: "ring" });
const sleeperId = sleeper.self.id;
let sleeperBalance = 500;
await sleeper.logout();
await cluster.requireApi("ban", { account: "cheater", reason: "cheating" });
let players = await cluster.connectClients(...ACCOUNTS);
await Promise.all(players.map((player, index) => teleportPlayer(player, ...HOMES[index])));
const playerIds = players.map((player) => player.self.id);

async function createCar(player, plate) {
  const car = await callAction(player, "create_car", plate);
  expectEqual(`the claim of ${plate}`, await waitUntil("the claim is decided", () => callAction(player, "get_outcome", car)), "granted");
  await callAction(player, "start_timer", car);
  cars.set(plate, car);
}

function createObjects(step) {
  return Promise.all(players.map(async (player, index) => {
    await createCar(player, `plate ${step} ${index}`);
    await callAction(player, "add_listing", prices.push(prices.length + 1));
  }));
}

// The payments are messages, and the collections borrow their payers.
async function backUpUnderLoad(file) {
  let isRunning = true;
  const loops = players.map(async (player, index) => {
    const next = (index + 1) % players.length;
    while (isRunning) {
      await Promise.all([requireOk(player.actions.remotePay(playerIds[next], 1)), callAction(player, "collect", `account:${ACCOUNTS[next]}`)]);
    }
  });
  await sleep(300);
  await requireCommand("backup", cluster.directory, "-o", file);
  isRunning = false;
  await Promise.all(loops);
}

async function restoreStates(file, directory, shardCount, ...options) {
  cluster.replicas = Array.from({ length: 3 * shardCount }, allocateAddress);
  await requireCommand("restore", file, directory, "--replicas", cluster.replicas, "--gateways", cluster.gateways, ...options);
  return (await dumpShards(directory, shardCount)).map(([{ checkpoint }]) => checkpoint);
}

// Returns the stored objects by id, without their grants. A sealed copy counts if no store has the object.
function listObjects(states) {
  const objects = [...states.flatMap((state) => state.sealed_groups ?? []), ...states].flatMap((container) => container.objects ?? []);
  return Object.fromEntries(objects.map((object) => [object.id, { ...object, session: 0, partition: 0, grant_index: 0 }]));
}

async function changeShardCount(step, shardCount) {
  const formerCount = cluster.replicas.length / 3;
  const file = `${scratchDirectory}/${step}.backup`;
  await backUpUnderLoad(file);
  await Promise.all(players.map((player) => player.logout()));
  await cluster.stopAllProcesses();
  const backupBytes = fs.readFileSync(file);
  const formerStates = await restoreStates(file, `${scratchDirectory}/${step}`, formerCount);
  (await dumpShards(cluster.directory, formerCount)).forEach((entries, shard) => ledger.replayLog(entries, Number(formerStates[shard].index)));
  fs.rmSync(cluster.directory, { recursive: true });
  const states = await restoreStates(file, cluster.directory, shardCount, "--shard-count", shardCount);

  const objects = states.flatMap((state) => state.objects ?? []);
  const messages = states.flatMap((state) => state.messages ?? []);
  const currentCopies = [...objects, ...messages.flatMap(({ loan }) => loan?.roots ?? [])];
  console.log(`${formerCount} to ${shardCount} shards: ${objects.length} objects, ${messages.length} messages, ${messages.filter(({ loan }) => loan).length} loans`);
  expectEqual("whether the backup is unchanged", fs.readFileSync(file).equals(backupBytes), true);
  expectEqual("the list of reused ids", ledger.reusedIds, []);
  expectEqual("the list of ids", objects.map(({ id }) => id).sort(), Object.keys(ledger.listBalances()).sort());
  expectEqual("the table of balances", Object.fromEntries(currentCopies.map(({ id, data }) => [id, Number(data.balance ?? 0)])), ledger.listBalances());
  expectEqual("the list of messages", messages.map(({ id }) => id).sort(), ledger.listPendingMessageIds());
  const expectedObjects = listObjects(formerStates);
  // With several shards, the console's hidden character is at the first district's lowest corner.
  for (const object of Object.values(expectedObjects)) {
    if (formerCount === 1 && object.data.unique_key?.startsWith("account:console:")) object.pose = { position: {} };
  }
  expectEqual("the table of objects", listObjects(states), expectedObjects);
  const countPlayers = (state) => (state.objects ?? []).filter(({ data }) => data.unique_key?.startsWith("account:player")).length;
  expectEqual("the player count of each shard", states.map(countPlayers), states.map(() => players.length / shardCount));

  cluster.commandLines.clear();
  cluster.defineProcesses({ shardCount, hasConsole: true });
  cluster.startProcesses([...cluster.commandLines.keys()]);
  await cluster.waitForConsole();
  players = await cluster.connectClients(...ACCOUNTS);
}

async function checkService(step) {
  const [player] = players;
  expectEqual("the list of character ids", players.map(({ self }) => self.id), playerIds);
  await cluster.applyFiles({ ...files, "scripts/edit.lua": `-- Edit ${step}` });
  expectEqual("the list of prices", await callAction(players.at(-1), "list_prices"), prices.join());
  await Promise.all([...cars].map(async ([plate, car], index) => {
    const reader = players[(index + step) % players.length];
    expectEqual(`the owner of ${plate}`, await callAction(reader, "find_key", plate), car);
    const beatCount = await callAction(reader, "count_beats", car);
    expectEqual(`whether the timer of ${plate} fires`, await pollCondition(async () => (await callAction(reader, "count_beats", car)) > beatCount, 30_000), true);
  }));
  // With 2 shards or 1, the shard that has created this car is retired.
  const plate = `plate ${step} 3`;
  await callAction(player, "delete_car", cars.get(plate));
  expectEqual("the result for a deleted car", (await players[1].actions.call("count_beats", cars.get(plate))).code, "unknown_target");
  await createCar(players[3], plate);

  await requireOk(player.actions.remotePay(sleeperId, 7));
  sleeperBalance += 7;
  const client = await cluster.connectClient("sleeper");
  await pollCondition(() => Number(client.privateState.balance) === sleeperBalance, 30_000);
  expectEqual("the dormant character", [client.self.id, Number(client.privateState.balance), client.privateState.inventory.length], [sleeperId, sleeperBalance, 1]);
  await client.logout();
  expectEqual("the end of the banned account's login", await cluster.startClient("cheater").ready.catch((error) => error.reason), "banned");
}

async function readHistories() {
  await Promise.all(players.map((player) => cluster.waitForHistory(player)));
  return Promise.all(ACCOUNTS.map(async (account) => {
    const { entries, gaps, has_more: hasMore } = await cluster.requireApi(`history?object=${account}&limit=10000`);
    assert.ok(!hasMore);
    expectEqual("the list of the history's gaps", gaps, []);
    return entries;
  }));
}

for (const [step, shardCount] of [4, 2, 4, 1].entries()) {
  await createObjects(step);
  const formerHistories = await readHistories();
  await changeShardCount(step, shardCount);
  await checkService(step);
  (await readHistories()).forEach((entries, index) =>
    expectEqual(`the earlier history of ${ACCOUNTS[index]}`, entries.slice(0, formerHistories[index].length), formerHistories[index]));
}
