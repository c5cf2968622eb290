// Each function of the HTTP API, with its effect as a connected player sees it.
import assert from "node:assert/strict";
import { createHmac } from "node:crypto";
import fs from "node:fs";
import { test } from "node:test";
import { Client } from "@nimbara/client";
import { runInCity, waitUntil } from "./console_city.js";

const reason = "a test";

async function testModeration(context, city) {
  await context.test("kick, ban and unban end and refuse sessions", async () => {
    const first = await city.connectPlayer("carl");
    await city.runOperation("kick", { account: "carl", reason: "spam" });
    assert.deepEqual([(await first.ended).reason, /spam/.test((await first.ended).message)], ["kicked", true]);
    assert.equal((await city.finishOperation("kick", { account: "carl", reason })).result, "UNKNOWN_TARGET");

    const second = await city.connectPlayer("carl");
    const banFor = (duration) => city.runStaffCommand("ban", "carl", "--duration", duration, "--reason", "cheating");
    assert.match((await banFor("1M")).stderr, /minutes or months/);
    const { stdout } = await banFor("2h");
    assert.equal((await second.ended).reason, "banned");
    await assert.rejects(city.connectPlayer("carl"), /cheating/);
    const { ban } = (await city.get("object", { object: "carl" })).body;
    assert.ok(Math.abs(Date.parse(ban.until) - Date.now() - 7_200_000) < 600_000, ban.until);
    assert.equal(stdout, `ban: OK, until at least ${ban.until}`);

    await city.runOperation("unban", { account: "carl" });
    await city.connectPlayer("carl");
    await city.runOperation("ban", { account: "carl", reason });
    await assert.rejects(city.connectPlayer("carl"), /2200-01-01/);
  });

  await context.test("an account's name is never taken for an id", async () => {
    const { id } = (await city.get("object", { object: "carl" })).body;
    assert.equal((await city.post("ban", { account: id, reason })).status, 404);
  });
}

async function testPlayers(context, city, ada, bob) {
  await context.test("players, search and object find players and objects", async () => {
    assert.deepEqual((await city.get("players")).body.players.map(({ account }) => account), ["ada", "bob"]);
    // The console's own account has random hexadecimal digits, which rank first if they start with "da".
    const isOtherObject = ({ account }) => !account?.startsWith("console:");
    const search = (text) => waitUntil(`${text} is found`, async () => (await city.get("search", { text })).body.objects.find(isOtherObject));
    assert.equal((await search("DA")).id, String(ada.self.id));
    assert.equal((await search("plate:")).type, "sedan");
    for (const text of ["car", "ARL"]) assert.equal((await search(text)).account, "carl", "an offline account");
    assert.equal((await city.get("object", { object: "bank:treasury" })).body.balance, 100_000);
    assert.equal((await city.get("object", { object: "nobody" })).status, 404);
  });

  await context.test("announce, freeze, membership and revive reach the player", async () => {
    const announcement = new Promise((resolve) => bob.onEvent("announcement", resolve));
    await city.runOperation("announce", { text: "Restart à 20h" });
    assert.deepEqual({ ...(await announcement) }, { staff_name: "administrator", text: "Restart à 20h" });

    const machine = [...ada.objects.values()].find(({ typeName }) => typeName === "coffee_machine");
    await city.runOperation("freeze", { account: "ada" });
    assert.match((await ada.actions.call("buy_coffee", {}, machine)).code, /frozen/i);
    await city.runOperation("freeze", { account: "ada", enabled: false });
    assert.ok((await ada.actions.call("buy_coffee", {}, machine)).isOk);

    await city.runOperation("membership", { account: "ada", channel: "radio" });
    await waitUntil("ada is a member", () => ada.privateState.channels.includes("radio"));
    await waitUntil("ada falls", async () => (await ada.actions.call("fall", {})).isOk);
    await waitUntil("ada is hurt", () => ada.self.health === 70);
    await city.runOperation("revive", { account: "ada" });
    await waitUntil("ada is healthy", () => ada.self.health === 100);
  });

  await context.test("return undoes a gift and a payment, and mint creates goods", async () => {
    const [coffee] = ada.privateState.inventory;
    assert.ok((await ada.actions.give(bob.self, coffee)).isOk);
    const item = `id:${coffee.id}`;
    await waitUntil("bob holds it", async () => (await city.get("object", { object: item })).body.holders[0].account === "bob");
    await city.runOperation("return", { account: "ada", item, reason });
    await city.runOperation("return", { account: "ada", from: "bob", amount: 100, reason });
    await waitUntil("ada has the goods", () => ada.privateState.inventory[0]?.id === coffee.id && ada.privateState.balance === 598);
    await waitUntil("bob has lost them", () => bob.privateState.inventory.length === 0 && bob.privateState.balance === 400);
    const refusal = await city.post("return", { account: "ada", from: "bob", amount: 401, reason }, { key: "overdraft" });
    assert.notEqual(refusal.status, 200);
    assert.equal((await city.finishOperation("return", { account: "ada", from: "bob", amount: 401, reason }, "overdraft")).result, "INSUFFICIENT_FUNDS");

    const { entries } = (await city.get("history", { object: item })).body;
    const transfers = entries.filter(({ name }) => name.startsWith("transfer."));
    assert.deepEqual(transfers.map(({ name, destination }) => `${name} ${destination.key}`),
      ["transfer.create account:ada", "transfer.move account:bob", "transfer.send account:ada", "transfer.deliver account:ada"]);
    const page = (await city.get("history", { object: item, limit: 1, before: entries[2].sequence })).body;
    assert.deepEqual([page.entries, page.has_more], [[entries[1]], true]);

    await city.runOperation("mint", { account: "bob", type: "sandwich", quantity: 3, amount: 5, reason });
    await waitUntil("bob has the goods", () => bob.privateState.inventory[0]?.quantity === 3 && bob.privateState.balance === 405);
  });

  await context.test("spawn, teleport and delete change what players see", async () => {
    const { object } = await city.runOperation("spawn", { type: "sedan", name: "Taxi", x: 205, y: 205 });
    const taxi = await waitUntil("ada sees it", () => ada.objects.get(BigInt(object)));
    assert.equal(taxi.name, "Taxi");
    await waitUntil("the console knows it", async () => (await city.get("object", { object })).status === 200);
    await city.runOperation("teleport", { object, x: 195, y: 190 });
    await waitUntil("ada sees it moved", () => Math.round(ada.objects.get(BigInt(object))?.x) === 195);
    await city.runOperation("delete", { object, reason });
    await waitUntil("ada sees it gone", () => !ada.objects.has(BigInt(object)));
    await city.runOperation("spawn", { type: "container", x: 100, y: 100 });
    assert.equal((await city.finishOperation("spawn", { type: "unicorn", x: 1, y: 1 })).result, "UNKNOWN_TYPE");

    await city.runOperation("teleport", { object: "bob", x: 222, y: 226, instance: 1 });
    await waitUntil("bob is inside", () => bob.location.instance === 1 && bob.location.x === 222);
  });

  await context.test("spectate shows the target's instance, and is logged once", async () => {
    await city.get("spectate", { object: "bob" });
    const { target, objects } = (await city.get("spectate", { object: "bob" })).body;
    assert.equal(target.position.instance, 1);
    assert.deepEqual(objects.map(({ account, name }) => account ?? name), ["bob", "Stash", "Street"]);
    assert.equal((await city.get("log", { command: "spectate" })).body.operations.length, 1);
    await city.runOperation("teleport", { object: "bob", to: "ada" });
    await waitUntil("bob is with ada", () => bob.location.instance === 0 && bob.location.x === ada.location.x);
  });
}

async function testRecords(context, city, ada) {
  await context.test("events continue from a cursor, and a scene has tracks and chat", async () => {
    const start = (await city.get("events", { after: -1 })).body.next;
    ada.move({ x: 1, y: 0 });
    for (const text of ["one", "two", "three"]) assert.ok((await ada.actions.chat(text)).isOk);
    const texts = [];
    let after = start;
    await waitUntil("three pages are read", async () => {
      const page = (await city.get("events", { after, names: "chat", limit: 1 }, { token: city.tokens.integration })).body;
      texts.push(...page.entries.map(({ payload }) => payload.text));
      after = page.next;
      return texts.length >= 3;
    });
    assert.deepEqual(texts, ["one", "two", "three"]);

    const readScene = async (x) => (await city.get("scene", { start: "10m", seconds: 900, x, y: 200 })).body;
    const hasMoved = ({ object, samples }) => object.key === "account:ada" && samples.at(-1)[1] > samples[0][1];
    await waitUntil("the scene has ada's walk", async () => (await readScene(200)).tracks.some(hasMoved));
    ada.move({ x: 0, y: 0 });
    assert.equal((await readScene(200)).entries.filter(({ name }) => name === "chat").length, 3);
    assert.deepEqual((await readScene(20)).tracks, []);
  });

  await context.test("invoke passes JSON to a script and back", async () => {
    const values = { text: "é\n<b>", list: [1, 2.5, true], table: { player: { object: String(ada.self.id) } } };
    assert.deepEqual((await city.runOperation("invoke", { action: "echo", arguments: values })).detail, values);
    const refusal = await city.finishOperation("invoke", { action: "pay", account: "ada", arguments: { amount: 1001 } });
    assert.deepEqual([refusal.result, refusal.detail], ["REFUSED", "too much"]);
    assert.equal((await city.finishOperation("invoke", { action: "missing" })).result, "UNKNOWN_ACTION");
  });

  await context.test("a token from the API, or from a login service, logs in", async () => {
    const { token } = await city.runOperation("token", { account: "dora", lifetime_s: 600 });
    await (await Client.connect({ gateways: city.gateways, token })).logout();
    assert.ok(!JSON.stringify((await city.get("log")).body).includes(token));

    // The example of docs/reference/http-api.md.
    const secret = fs.readFileSync(`${city.directory}/credentials/administrator/token_secret`, "utf8").trim();
    const encode = (value) => Buffer.from(JSON.stringify(value)).toString("base64url");
    const body = `${encode({ alg: "HS256", typ: "JWT" })}.${encode({ sub: "discord:80351", exp: Math.floor(Date.now() / 1000) + 600 })}`;
    const signed = `${body}.${createHmac("sha256", secret).update(body).digest("base64url")}`;
    await (await Client.connect({ gateways: city.gateways, token: signed })).logout();
  });
}

async function testAdministration(context, city, ada) {
  await context.test("the CLI has the same functions", async () => {
    assert.match((await city.runStaffCommand("players")).stdout, /^ID +KIND +TYPE +ACCOUNT +POSITION\n\d+ +player +character +ada /);
    const mint = ["mint", "ada", "--amount", "2", "--reason", "café", "--idempotency-key", "cli-1"];
    for (let count = 0; count < 2; ++count) {
      await waitUntil("mint has a result", async () => (await city.runStaffCommand(...mint)).stdout === "mint: OK");
    }
    assert.equal(JSON.parse((await city.runStaffCommand("object", "ada")).stdout).balance, 600);
    assert.match((await city.runStaffCommand("log", "--command", "mint")).stdout, /local:\S+ +mint +OK .*café/);
    const unknown = await city.runStaffCommand("kick", "nobody", "--reason", reason);
    assert.deepEqual([unknown.exitCode, unknown.stderr], [1, 'nimbara: no account is named "nobody"\n']);
    assert.equal((await city.runStaffCommand("teleport", "ada", "--x", "east")).exitCode, 2);
    const viewer = await city.runStaffCommand("kick", "ada", "--reason", reason, "--url", city.url, "--token", city.tokens.viewer);
    assert.match(viewer.stderr, /kick needs the role moderator/);
  });

  await context.test("status shows a drained node and a stopped shard", async () => {
    const readStatus = async () => (await city.get("status")).body;
    // A loaded test machine can keep a process slow for any length of time.
    await waitUntil("the city is healthy", async () => (await readStatus()).problems.every((problem) => problem.includes(" is slow ")));
    const listNodes = async () => (await readStatus()).shards.flatMap(({ nodes }) => nodes.map(({ name }) => name));
    const [node] = await listNodes();
    await city.runOperation("drain", { node });
    await waitUntil("the node has exited", () => city.output.includes(`${node} stopped`));
    await waitUntil("the status omits the node", async () => !(await listNodes()).includes(node));
    assert.ok((await ada.actions.chat("still here")).isOk);
    assert.equal((await city.finishOperation("drain", { node: "missing" })).result, "UNKNOWN_TARGET");
    const { operations } = (await city.get("log", { command: "drain" })).body;
    assert.deepEqual(operations.map(({ staff_name, result }) => [staff_name, result]), [["administrator", "UNKNOWN_TARGET"], ["administrator", "OK"]]);

    const replicas = (await readStatus()).shards[0].replicas.map(({ address }) => city.findProcess(address));
    for (const id of replicas) process.kill(id, "SIGSTOP");
    try {
      await waitUntil("the outage is reported", async () => (await readStatus()).problems.includes("shard 0 has no reachable leader"));
      assert.equal((await city.get("history", { object: "ada" })).status, 200);
      assert.equal((await city.post("drain", { node: "missing" })).body.result, "UNKNOWN");
    } finally {
      for (const id of replicas) process.kill(id, "SIGCONT");
    }
  });

  await context.test("status names hung gateways", async () => {
    const processIds = city.gateways.map((address) => city.findProcess(address));
    for (const id of processIds) process.kill(id, "SIGSTOP");
    try {
      const { problems } = (await city.get("status")).body;
      for (const address of city.gateways) assert.ok(problems.includes(`gateway ${address}: not answering`), problems.join());
    } finally {
      for (const id of processIds) process.kill(id, "SIGCONT");
    }
  });

  await context.test("the allowlist admits an account before its first login", async () => {
    await city.runOperation("allowlist", { account: "erin" });
    const file = `${city.directory}/world.toml`;
    fs.writeFileSync(file, fs.readFileSync(file, "utf8").replace("is_allowlist_required = false", "is_allowlist_required = true"));
    assert.equal((await ada.ended).reason, "not_allowlisted");
    const erin = await city.connectPlayer("erin");
    await city.runOperation("allowlist", { account: "erin", enabled: false });
    assert.equal((await erin.ended).reason, "not_allowlisted");
  });
}

// The destination's paused replicas keep tess in shard 0's outbox.
async function testTransit(context, city) {
  await context.test("a player between two shards is shown with the inventory", async () => {
    const waitForShard = (shard) => waitUntil(`tess is in shard ${shard}`, async () => {
      const { body } = await city.get("object", { object: "tess" });
      return body.shard === shard && body;
    });
    const tess = await city.connectPlayer("tess", "--privileged");
    await city.runOperation("mint", { account: "tess", type: "sandwich", reason: "a test" });
    await tess.actions.teleport({ x: 5, y: 5 });
    await waitForShard(0);
    const { replicas } = await waitUntil("shard 1 has a leader", async () => {
      const shard = (await city.get("status")).body.shards[1];
      return shard.has_leader && shard;
    });
    const processIds = replicas.map(({ address }) => city.findProcess(address));
    // This action has its result only after the import into shard 0.
    await tess.actions.teleport({ x: 6, y: 5 });
    for (const id of processIds) process.kill(id, "SIGSTOP");
    let teleport;
    try {
      teleport = tess.actions.teleport({ x: 395, y: 395 });
      assert.ok((await waitForShard(1)).contents.some(({ type }) => type === "sandwich"));
      assert.ok((await city.get("players")).body.players.some(({ account }) => account === "tess"));
    } finally {
      for (const id of processIds) process.kill(id, "SIGCONT");
    }
    assert.ok((await teleport).isOk);
  });
}

for (const shardCount of [1, 2]) {
  const initOptions = ["--shard-count", `${shardCount}`, "--simulation-node-count", `${2 * shardCount}`];
  await test(`the API with shard_count ${shardCount}`, (context) => runInCity({ initOptions }, async (city) => {
    await city.loadScript();
    const ada = await city.connectPlayer("ada");
    const bob = await city.connectPlayer("bob");
    await testModeration(context, city);
    await testPlayers(context, city, ada, bob);
    await testRecords(context, city, ada);
    if (shardCount > 1) await testTransit(context, city);
    await testAdministration(context, city, ada);
  }));
}
