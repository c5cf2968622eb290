// Every feature of examples/city, on real processes.
import assert from "node:assert/strict";
import fs from "node:fs";
import path from "node:path";
import { test } from "node:test";
import { getDistance } from "@nimbara/client";
import { EXAMPLE, Player } from "./example_player.js";
import { LocalCity, waitUntil } from "./local_city.js";

const INITIAL_BALANCE = 500;
// Two districts meet at x = 120.
const DEPOT = { x: 52, y: 132 };
const STATION = { x: 178, y: 179 };
const PLAZA_ATM = { x: 120, y: 146 };

// Saves a script with another value of one constant, and waits for the reload.
async function setConstant(city, scriptName, name, value) {
  const countReloads = () => city.output.split("is in effect everywhere").length;
  const reloadCount = countReloads();
  const file = path.join(city.directory, "scripts", scriptName);
  fs.writeFileSync(file, fs.readFileSync(file, "utf8").replace(RegExp(`${name} = \\d+`), `${name} = ${value}`));
  await waitUntil("the script is reloaded", () => countReloads() > reloadCount);
}

const cases = {
  async "greets a guest by name, and keeps the traffic moving"(logIn) {
    const guest = await logIn("guest:ada");
    await guest.waitForText(/Welcome/);
    assert.equal(guest.client.self.name, "ada");
    assert.match(await guest.callAction("commands"), /\/accept/);
    const bus = await guest.findObject("Bus");
    await waitUntil("the bus has turned a corner", () => bus.y < 150);
  },

  async "pays a courier once, and only with the parcel"(logIn) {
    const courier = await logIn("courier");
    assert.match(await courier.getRefusal("parcel"), /needs the job/);
    const board = await courier.takeJob(DEPOT, "Depot:");
    await courier.callAction("parcel", {}, board);
    assert.match(await courier.getRefusal("parcel", {}, board), /finish your delivery/);
    const zone = courier.client.world.zones.find(({ name }) => name === courier.state.fields.delivery_address);
    const address = { x: zone.minX + 2, y: zone.minY + 2 };

    const van = await courier.findObject("Depot van");
    const [parcel] = courier.state.inventory;
    await courier.teleport(van);
    assert.ok((await courier.client.actions.store(van, parcel)).isOk);
    await courier.teleport(address);
    await courier.teleport(van);
    assert.equal(courier.state.balance, INITIAL_BALANCE);
    assert.ok((await courier.client.actions.take(van, parcel)).isOk);
    await courier.teleport(address);

    await courier.waitForText(/Delivered/);
    await waitUntil("the parcel is gone", () => courier.countUnits("parcel") === 0);
    assert.equal(courier.state.balance, INITIAL_BALANCE + 50);
    await courier.teleport(PLAZA_ATM);
    const atm = await courier.findObject("ATM");
    await waitUntil("the faction has its fee", async () => (await courier.callAction("balance", {}, atm)) === 20_025);
  },

  async "shares one account between concurrent withdrawals, in the street and inside the bank"(logIn) {
    const officers = await Promise.all(["first", "second"].map(logIn));
    for (const officer of officers) await officer.takeJob(STATION, "Police:");
    await officers[0].teleport({ x: 123, y: 146 });
    await officers[1].teleport({ x: 119, y: 167 });
    assert.ok((await officers[1].client.actions.enter(await officers[1].findObject("Bank"))).isOk);
    await officers[1].teleport({ x: 110, y: 180, instance: 1 });
    const atms = await Promise.all(officers.map((officer) => officer.findObject("ATM")));
    await officers[0].callAction("deposit", { amount: 70 }, atms[0]);
    await officers[0].callAction("withdraw", { amount: 70 }, atms[0]);
    assert.match(await officers[0].getRefusal("withdraw", { amount: 1 }, atms[0]), /only a manager/);
    await waitUntil("the deposit arrives", async () => (await officers[0].callAction("balance", {}, atms[0])) === 50_000);
    for (const officer of officers) await officer.callAction("set_manager", { is_manager: true });

    const results = await Promise.all(
      officers.flatMap(({ client }, index) =>
        Array.from({ length: 30 }, () => client.actions.call("withdraw", { amount: 1000 }, atms[index])),
      ),
    );
    assert.equal(results.filter(({ isOk }) => isOk).length, 50);
    assert.equal(results.filter(({ code }) => code === "insufficient_funds").length, 10);
    assert.equal(officers[0].state.balance + officers[1].state.balance, 50_000 + 2 * INITIAL_BALANCE);
    await officers[1].waitForText(/withdrew \$1000/);

    for (const amount of [-5, 1.5, "7", null]) {
      assert.match(await officers[0].getRefusal("deposit", { amount }, atms[0]), /whole number/);
    }
    await officers[0].callAction("deposit", { amount: 70 }, atms[0]);
    await waitUntil("the deposit arrives", async () => (await officers[1].callAction("balance", {}, atms[1])) === 70);
  },

  async "delivers a text to an online and to an offline player"(logIn) {
    const [sender, receiver] = await Promise.all(["sender", "receiver"].map(logIn));
    await sender.teleport(DEPOT);
    await receiver.teleport(STATION);
    const [from, to] = [await sender.callAction("phone"), await receiver.callAction("phone")];
    await sender.callAction("text", { to, text: "Ça va?" });
    await receiver.waitForText(RegExp(`Text from ${from}: Ça va`));
    assert.deepEqual(await receiver.callAction("inbox"), [{ from, text: "Ça va?" }]);

    await receiver.client.logout();
    await sender.callAction("text", { to, text: "Call me" });
    await receiver.logIn();
    const inbox = await waitUntil("the text is in the inbox", async () => {
      const entries = await receiver.callAction("inbox");
      return entries.length > 0 && entries;
    });
    assert.deepEqual(inbox, [{ from, text: "Call me" }]);
    assert.match(await sender.getRefusal("text", { to: 1_000_000, text: "?" }), /no such number/);
  },

  async "dispatches calls and alarms only to the police"(logIn) {
    const [officer, caller] = await Promise.all(["dispatcher", "caller"].map(logIn));
    await officer.takeJob(STATION, "Police:");
    await caller.teleport(DEPOT);
    assert.equal((await caller.client.actions.joinChannel("police")).code, "not_permitted");
    await caller.callAction("911", { text: "Fire" });
    assert.match(await caller.getRefusal("911", { text: "Fire" }), /just called/);
    await officer.waitForText(/caller: Fire \(at 52, 132\)/);
    await caller.teleport({ x: 120, y: 190, instance: 1 });
    await officer.waitForText(/Alarm/);
    assert.ok(!caller.events.some(({ name }) => name === "dispatch"));
  },

  async "moves a cuffed suspect with the officer, and keeps the cuffs over a logout"(logIn) {
    const [officer, suspect] = await Promise.all(["officer", "suspect"].map(logIn));
    await officer.takeJob(STATION, "Police:");
    await officer.teleport({ x: 126, y: 120 });
    await suspect.teleport({ x: 127, y: 120 });
    assert.match(await suspect.getRefusal("cuff", {}, officer.client.self), /needs the job/);
    await officer.callAction("cuff", {}, suspect.client.self);
    assert.equal((await suspect.client.actions.release()).detail, "you are in handcuffs");

    officer.client.move({ x: -6, y: 0 });
    await waitUntil("the suspect has followed", () => suspect.client.location.x < 112);
    officer.client.move({ x: 0, y: 0 });
    await waitUntil("both have stopped 1 m apart", () =>
      officer.client.self.lastMoveSequence >= 2 && getDistance(officer.client.location, suspect.client.location) === 1,
    );

    await suspect.client.logout();
    await suspect.logIn();
    assert.equal(suspect.client.self.fields.is_cuffed, true);
    await officer.teleport(suspect.client.location);
    await officer.callAction("cuff", {}, suspect.client.self);
    await officer.callAction("uncuff", {}, suspect.client.self);
    await waitUntil("the suspect is free", () => !suspect.client.self.fields.is_cuffed);
    assert.ok(!suspect.client.self.parent);
  },

  async "cuffs a suspect who is flooded with offers, and keeps the suspect's goods in place"(logIn) {
    const [officer, suspect, accomplice] = await Promise.all(["sergeant", "thief", "accomplice"].map(logIn));
    await officer.takeJob(STATION, "Police:");
    await suspect.takeJob(DEPOT, "Depot:");
    for (const player of [suspect, accomplice]) await player.buyItem("Café", "coffee", 1);
    for (const player of [officer, suspect, accomplice]) await player.teleport(PLAZA_ATM);
    const { actions, self } = suspect.client;
    const partner = accomplice.client.self;
    const [item] = suspect.state.inventory;
    const terms = { item: "coffee", price: 0 };
    const scriptedOffer = await suspect.callAction("offer", terms, partner);
    const builtInOffer = await actions.offerTrade(partner, { item }, {});
    await Promise.all(Array.from({ length: 140 }, () => accomplice.callAction("offer", terms, self)));

    await officer.callAction("cuff", {}, self);

    const results = await Promise.all([
      actions.remoteGive(partner, item),
      actions.remotePay(partner, 1),
      actions.give(partner, item),
      actions.consume(item),
      actions.offerTrade(partner, { item }, {}),
      actions.call("offer", terms, partner),
      actions.call("deposit", { amount: 1 }, await suspect.findObject("ATM")),
      accomplice.client.actions.call("accept", { offer: scriptedOffer }),
      accomplice.client.actions.acceptTrade({ offerer: self.id, sequence: builtInOffer.sequence }),
    ]);
    for (const { detail } of results) assert.match(String(detail), /in handcuffs/);
    assert.equal(Object.keys(suspect.state.fields.offers).length, 8);
  },

  async "sells one unit to one of two buyers, and nothing to a buyer who can't pay"(logIn) {
    const [seller, ...buyers] = await Promise.all(["seller", "west", "east"].map(logIn));
    await seller.buyItem("Pawn shop", "guitar", 1);
    await seller.teleport({ x: 120, y: 110 });
    await buyers[0].teleport({ x: 117, y: 110 });
    await buyers[1].teleport({ x: 123, y: 110 });
    const offerGuitar = (buyer, price) => seller.callAction("offer", { item: "guitar", price }, buyer.client.self);
    assert.equal(await buyers[0].getRefusal("accept", { offer: await offerGuitar(buyers[0], 501) }), "insufficient_funds");
    assert.equal(seller.countUnits("guitar"), 1);

    const offers = await Promise.all(buyers.map((buyer) => offerGuitar(buyer, 200)));
    const codes = await Promise.all(buyers.map((buyer, index) => buyer.getRefusal("accept", { offer: offers[index] })));

    assert.deepEqual([...codes].sort(), ["item_not_held", "ok"]);
    const index = codes.indexOf("ok");
    assert.deepEqual([buyers[index].countUnits("guitar"), buyers[index].state.balance], [1, 300]);
    assert.deepEqual([buyers[1 - index].countUnits("guitar"), buyers[1 - index].state.balance], [0, 500]);
    await waitUntil("the seller is paid", () => seller.state.balance === INITIAL_BALANCE - 120 + 200);
    assert.equal(seller.countUnits("guitar"), 0);
    assert.equal(await buyers[index].getRefusal("accept", { offer: offers[index] }), "no such offer");
  },

  // The police account has $70 left, which pays one salary.
  async "pays salaries until the account is empty, and cancels a late delivery"(logIn, city) {
    await setConstant(city, "jobs.lua", "PAYCHECK_INTERVAL_S", 1);
    await setConstant(city, "delivery.lua", "TIMEOUT_S", 1);
    const worker = await logIn("worker");
    await worker.takeJob(STATION, "Police:");
    await worker.waitForText(/Paycheck: \$60/);
    await worker.waitForText(/No paycheck/);
    assert.equal(worker.state.balance, INITIAL_BALANCE + 60);

    await worker.callAction("parcel", {}, await worker.takeJob(DEPOT, "Depot:"));
    assert.deepEqual(worker.state.channels, ["courier"]);
    await worker.waitForText(/Too late/);
    await worker.callAction("quit");
    assert.deepEqual([worker.state.channels, worker.state.inventory], [[], []]);
  },
};

for (const shardCount of [1, 2]) {
  test(`the example city with shard count ${shardCount}`, async (context) => {
    const city = new LocalCity();
    const players = [];
    const logIn = async (account) => {
      const player = new Player(city, account);
      players.push(player);
      await player.logIn();
      return player;
    };
    try {
      const counts = ["--shard-count", `${shardCount}`, "--replica-count", "1", "--simulation-node-count", "2"];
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
