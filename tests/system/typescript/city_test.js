// The client against real processes.
import assert from "node:assert/strict";
import fs from "node:fs";
import path from "node:path";
import { test } from "node:test";
import { Client, getDistance } from "@nimbara/client";
import { Kind } from "@nimbara/client/protocol";
import WebSocket from "ws";
import { LocalCity, waitUntil } from "./local_city.js";

const city = new LocalCity();
const clients = [];

async function connectPlayer(account, options = {}) {
  const token = await city.createToken(account, "--privileged");
  const client = await Client.connect({ gateways: city.gateways, token, ...options });
  clients.push(client);
  return client;
}

async function createObject(client, value, target) {
  const result = await client.sendAction({ target, type: { case: "createObject", value } });
  assert.equal(result.code, "ok");
  return result.object;
}

function createItem(client, name, holder) {
  return createObject(client, { kind: Kind.ITEM, publicState: { name } }, holder);
}

async function createNearby(client, kind, eastOffset = 0) {
  const { x, y } = client.location;
  const position = { x: Math.round((x + eastOffset) * 4096), y: Math.round(y * 4096) };
  const id = await createObject(client, { kind, pose: { position } });
  return waitUntil("the object is in view", () => client.objects.get(id));
}

function countItems(client, name) {
  return client.privateState.inventory.filter((item) => item.name === name).length;
}

const cases = {
  async "refuses a bad token"() {
    await assert.rejects(Client.connect({ gateways: city.gateways, token: "invalid" }), {
      reason: "token_rejected",
    });
  },

  async "shows a posture to a near player"() {
    const actor = await connectPlayer("actor");
    const viewer = await connectPlayer("viewer");
    assert.throws(() => actor.setPosture({ animationState: new Uint8Array(17) }), /17 bytes; the limit is 16/);
    for (const pitch of [-Math.PI / 4, Math.PI / 2]) {
      const posture = { pitch, roll: -pitch, animationState: Uint8Array.of(1, 2, 255) };
      actor.setPosture(posture);
      actor.move({ x: 0, y: 0 }, 0);
      await waitUntil("the posture is shown", () => viewer.objects.get(actor.self.id)?.posture.pitch === pitch);
      assert.deepEqual(viewer.objects.get(actor.self.id).posture, posture);
    }
  },

  async "stops at a closed door, as predicted, and passes an open one"() {
    const client = await connectPlayer("walker");
    const door = await createNearby(client, Kind.DOOR, 1);
    client.move({ x: 4, y: 0 });
    await waitUntil("the character is at the door", () => {
      assert.ok(client.getPose(client.self).x < door.x - 0.4);
      return client.self.x > door.x - 0.6;
    });
    assert.ok((await client.actions.toggleDoor(door)).isOk);
    await waitUntil("the character has passed", () => door.isOpen && client.self.x > door.x);
    client.move({ x: 0, y: 0 });
    await waitUntil("the prediction converges", () => {
      const isStopped = client.self.lastMoveSequence >= 2;
      return isStopped && getDistance(client.getPose(client.self), client.location) < 0.001;
    });
    await client.logout();
  },

  async "predicts the stop at a building"() {
    const client = await connectPlayer("climber");
    const { minX, maxX, minY } = client.world.buildings[0];
    assert.ok((await client.actions.teleport({ x: (minX + maxX) / 2, y: minY - 1 })).isOk);
    await waitUntil(
      "the correction has faded",
      () => getDistance(client.getPose(client.self), client.location) < 0.001,
    );
    client.move({ x: 0, y: 8 });
    assert.ok(Math.abs(client.getPose(client.self, performance.now() + 900).y - minY) < 0.01);
    await client.logout();
  },

  async "inspects, buys and trades"() {
    const [seller, buyer] = await Promise.all([connectPlayer("seller"), connectPlayer("buyer")]);
    assert.ok((await buyer.actions.teleport(seller.location)).isOk);
    const shop = await createNearby(seller, Kind.SHOP);
    const item = await createItem(seller, "lamp", shop.id);
    seller.inspect(shop);
    await waitUntil("the shop lists the item", () => seller.inspection?.contents[0]?.id === item);
    assert.ok((await seller.actions.buy(shop, item)).isOk);
    assert.equal((await seller.actions.buy(shop, item)).code, "item_not_held");
    assert.ok((await seller.actions.offerTrade(buyer.self, { item }, {})).isOk);
    const offer = await waitUntil("the offer arrives", () => buyer.privateState.tradeOffers[0]);
    assert.ok((await buyer.actions.acceptTrade(offer)).isOk);
    assert.equal(countItems(buyer, "lamp"), 1);
    await waitUntil("the seller has lost the item", () => countItems(seller, "lamp") === 0);
  },

  async "applies each action once across a killed and a paused gateway"() {
    const client = await connectPlayer("survivor");
    const { self } = client;
    let expectedCount = 0;
    for (const signal of ["SIGKILL", "SIGSTOP"]) {
      await waitUntil("there is a standby", () => client.activeGateway && client.standbyGateway);
      const gateway = client.activeGateway;
      const processId = city.findProcess(gateway);
      const results = Array.from({ length: 100 }, () => createItem(client, "coin"));
      expectedCount += results.length;
      await results[0];
      process.kill(processId, signal);
      try {
        assert.equal(new Set(await Promise.all(results)).size, results.length);
        await waitUntil("the client has switched", () => client.activeGateway !== gateway);
        assert.ok(await createItem(client, "marker"));
      } finally {
        if (signal === "SIGSTOP") process.kill(processId, "SIGCONT");
      }
      assert.equal(countItems(client, "coin"), expectedCount);
      assert.equal(client.objects.get(self.id), self);
    }
  },

  async "receives a large frame in messages of at most 65,535 bytes"() {
    const hoarder = await connectPlayer("hoarder");
    const name = "x".repeat(128);
    await Promise.all(Array.from({ length: 1000 }, () => createItem(hoarder, name)));
    const sizes = [];
    class MeasuringSocket extends WebSocket {
      constructor(address) {
        super(address);
        this.on("message", (data) => sizes.push(data.byteLength));
      }
    }
    const client = await connectPlayer("hoarder", { WebSocket: MeasuringSocket });
    assert.equal(countItems(client, name), 1000);
    assert.ok(sizes.reduce((sum, size) => sum + size) > 2 * 65_535);
    assert.ok(Math.max(...sizes) <= 65_535);
  },

  async "follows reported poses"() {
    const client = await connectPlayer("physicist");
    const target = { x: client.location.x - 1.5, y: client.location.y - 1, z: 0 };
    client.reportPose(target);
    await waitUntil("the pose is saved", () => getDistance(client.location, target) < 0.001);
  },

  async "corrects a reported pose that the server does not follow"() {
    const client = await connectPlayer("speeder");
    const corrections = [];
    client.on("correction", (location) => corrections.push(location));
    const target = { x: client.location.x, y: client.location.y - 3, z: 0 };
    client.reportPose(target);
    await waitUntil("the pose is saved", () => getDistance(client.location, target) < 0.001);
    assert.deepEqual(corrections, []);
    client.reportPose({ ...target, y: target.y - 100 });
    await waitUntil("a correction has arrived", () => corrections.length > 0);
    assert.deepEqual(corrections, [client.location]);
  },

  async "fills in the defaults of custom fields"() {
    const client = await connectPlayer("reader");
    assert.deepEqual(client.self.fields, { job: "unemployed" });
    assert.deepEqual(client.privateState.fields, { coffee_count: 0 });
    const findType = (name) =>
      [...client.objects.values()].find(({ typeName }) => typeName === name);
    assert.deepEqual((await waitUntil("the sedan is in view", () => findType("sedan"))).fields, {
      color: "red",
    });
    const types = path.join(city.directory, "world/types.toml");
    const previousWorld = client.world;
    fs.writeFileSync(types, fs.readFileSync(types, "utf8").replace("unemployed", "tourist"));
    await waitUntil("the new definition has arrived", () => client.world !== previousWorld);
    assert.equal((await connectPlayer("newcomer")).self.fields.job, "tourist");
    assert.equal(client.self.fields.job, "unemployed");
  },

  async "receives each chat message once across a gateway kill"() {
    const [speaker, listener] = await Promise.all([
      connectPlayer("speaker"),
      connectPlayer("listener"),
    ]);
    const texts = [];
    listener.onEvent("chat", ({ text }) => texts.push(text));
    await speaker.actions.chat("before");
    await waitUntil("there is a standby", () => listener.activeGateway && listener.standbyGateway);
    process.kill(city.findProcess(listener.activeGateway), "SIGKILL");
    await Promise.all([speaker.actions.chat("during"), speaker.actions.chat("after")]);
    await waitUntil("the last message has arrived", () => texts.includes("after"));
    assert.deepEqual(texts, ["before", "during", "after"]);
  },

  async "learns the results of an aborted session from its backlog"() {
    const first = await connectPlayer("forgetful");
    const pending = createItem(first, "ring");
    first.abortSession();
    await assert.rejects(pending, { reason: "aborted" });
    const token = await city.createToken("forgetful", "--privileged");
    const second = new Client({ gateways: city.gateways, token, backlog: first.exportActions() });
    clients.push(second);
    const result = await new Promise((resolve) => second.on("result", resolve));
    assert.ok(result.isOk);
    assert.equal(countItems(second, "ring"), 1);
    await connectPlayer("forgetful");
    assert.equal((await second.ended).reason, "replaced");
  },
};

await test("a city", async (context) => {
  try {
    await city.start({ initOptions: ["--simulation-node-count", "2"] });
    for (const [name, runCase] of Object.entries(cases)) await context.test(name, runCase);
  } finally {
    for (const client of clients) client.abortSession();
    await city.stop();
  }
});
