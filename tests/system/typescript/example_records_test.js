// The features of examples/city that use records, on real processes. Each case kills the simulation nodes.
import assert from "node:assert/strict";
import fs from "node:fs";
import path from "node:path";
import { test } from "node:test";
import { EXAMPLE, Player } from "./example_player.js";
import { LocalCity, waitUntil } from "./local_city.js";

// With four shards, these are in different districts.
const STATION = { x: 178, y: 179 };
const VILLA_GARDEN = { x: 50, y: 50 };
const LISTING_COUNT = 10_000;

// The prices are a permutation of 101 to 10,100.
const STOCK_SCRIPT = `nimbara.define_action("stock", function(player, first)
  for number = first, first + 499 do
    local fields = {seller = player, item_type = "bandage", price = 101 + number * 7919 % ${LISTING_COUNT}}
    nimbara.mint_item(nimbara.create_object("listing", {fields = fields}), "bandage")
  end
end)`;

const ADDED_INDEXES = `
[types.listing.indexes.by_cost]
fields = ["price"]`;
const ADDED_SCRIPT = `nimbara.define_action("count_listings", function(_, min)
  return #nimbara.query_index("listing", "by_cost", {min = min, max = min + 99, limit = 100})
end)`;

async function appendToFile(city, name, text) {
  const countReloads = () => city.output.split("is in effect everywhere").length;
  const reloadCount = countReloads();
  fs.appendFileSync(path.join(city.directory, name), text);
  await waitUntil(`${name} is loaded`, () => countReloads() > reloadCount);
}

async function listPages(player, name, values) {
  const pages = [await player.callAction(name, values)];
  while (pages.at(-1).next && pages.length < 3) pages.push(await player.callAction(name, { ...values, after: pages.at(-1).next }));
  return pages.flatMap(({ entries }) => entries);
}

const cases = {
  async "lists a garage, and lets only the police search the cars"(logIn, city) {
    const [owner, officer] = await Promise.all(["Ada", "officer"].map(logIn));
    await owner.teleport(VILLA_GARDEN);
    await officer.takeJob(STATION, "Police:");
    const calls = [owner.callAction("buy_car", { color: "teal" }), owner.callAction("buy_car", { color: "red" }), owner.callAction("garage")];
    city.killNodes();
    const [plate, otherPlate, garage] = await Promise.all(calls);
    assert.deepEqual(garage.entries.map((entry) => entry.plate), [plate, otherPlate].sort());

    const codes = await Promise.all([1, 2].map(() => owner.getRefusal("drive", { plate })));
    assert.deepEqual(codes, ["ok", "that car is not in the garage"]);
    assert.equal(await officer.getRefusal("drive", { plate: otherPlate }), "you own no such car");
    await owner.callAction("park", {}, await owner.findObject(plate));
    assert.deepEqual((await listPages(owner, "garage")).map((entry) => entry.is_parked), [true, true]);

    assert.match(await owner.getRefusal("search", { name: "a" }), /needs the job/);
    await owner.client.logout();
    const search = listPages(officer, "search", { name: "AD" });
    city.killNodes();
    assert.equal((await search).length, 2);
    assert.deepEqual(await listPages(officer, "search", { plate }), [{ plate, color: "teal", owner: "ada" }]);
    assert.deepEqual(await officer.callAction("officers"), ["officer"]);
  },

  async "keeps a conversation beyond the inbox, and erases the oldest texts"(logIn, city) {
    const [sender, receiver] = await Promise.all(["sender", "receiver"].map(logIn));
    await sender.teleport(VILLA_GARDEN);
    await receiver.teleport(STATION);
    const to = await receiver.callAction("phone");
    const texts = Array.from({ length: 45 }, (_, index) => `text ${index}`);
    for (const [index, text] of texts.entries()) {
      await sender.callAction("text", { to, text });
      if (index === 10) city.killNodes();
      await waitUntil("the text arrives", async () => (await receiver.callAction("inbox")).length > 0);
    }
    const readHistory = async () => (await listPages(sender, "history", { with: to })).map(({ text }) => text).reverse();
    assert.deepEqual(await readHistory(), texts);
    await receiver.teleport(VILLA_GARDEN);
    assert.equal(await receiver.callAction("erase"), 20);
    assert.deepEqual(await readHistory(), texts.slice(20));
  },

  async "sorts 10,000 listings, and sells one to one of two buyers"(logIn, city) {
    const [dealer, seller, ...buyers] = await Promise.all(["dealer", "seller", "west", "east"].map(logIn));
    await appendToFile(city, "scripts/stock.lua", `${STOCK_SCRIPT} ${ADDED_SCRIPT}`);
    for (let first = 0; first < LISTING_COUNT; first += 500) await dealer.callAction("stock", first);
    await dealer.buyItem("Pawn shop", "bandage", 1);
    assert.equal(await dealer.getRefusal("auction", { item: "bandage", price: 1 }), "you have too many listings");
    await seller.buyItem("Pawn shop", "bandage", 1);
    const listing = await seller.callAction("auction", { item: "bandage", price: 100 });
    await seller.client.logout();
    await buyers[0].teleport(VILLA_GARDEN);
    await buyers[1].teleport(STATION);

    const listPrices = async () => (await listPages(buyers[0], "listings", { item: "bandage" })).map(({ price }) => price);
    assert.deepEqual(await listPrices(), Array.from({ length: 60 }, (_, index) => 100 + index));
    const calls = buyers.map((buyer) => buyer.getRefusal("buyout", { listing }));
    city.killNodes();
    const codes = await Promise.all(calls);
    assert.deepEqual([...codes].sort(), ["no such listing", "ok"]);
    assert.deepEqual(
      buyers.map((buyer) => [buyer.countUnits("bandage"), buyer.state.balance]),
      codes.map((code) => (code === "ok" ? [1, 400] : [0, 500])),
    );
    assert.equal((await listPrices())[0], 101);
    await seller.logIn();
    await waitUntil("the seller is paid", () => seller.state.balance === 500 - 15 + 100);
  },

  async "fills an added index with the dormant listings"(logIn, city) {
    const player = await logIn("reader");
    await appendToFile(city, "world/records.toml", ADDED_INDEXES);
    city.killNodes();
    const minimums = Array.from({ length: LISTING_COUNT / 100 }, (_, index) => 101 + 100 * index);
    const counts = await Promise.all(minimums.map((min) => player.callAction("count_listings", min)));
    assert.deepEqual(counts, minimums.map(() => 100));
  },
};

for (const shardCount of [1, 4]) {
  test(`the example city's records with shard count ${shardCount}`, async (context) => {
    const city = new LocalCity();
    const players = [];
    const logIn = async (account) => {
      const player = new Player(city, account);
      players.push(player);
      await player.logIn();
      return player;
    };
    try {
      const counts = ["--shard-count", `${shardCount}`, "--replica-count", "1", "--simulation-node-count", `${shardCount + 1}`];
      await city.start({ worldDirectory: EXAMPLE, initOptions: counts, upOptions: ["--no-console"] });
      for (const [name, runCase] of Object.entries(cases)) {
        await context.test(name, () => runCase(logIn, city));
        await Promise.all(players.splice(0).map(({ client }) => client?.logout()));
      }
      assert.doesNotMatch(city.output, /\[script\]/);
    } finally {
      await city.stop();
    }
  });
}
