// The login queue on real processes. The argument is the path of c_character_client.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { test } from "node:test";
import { Client } from "@nimbara/client";
import { waitUntil } from "../../../audit/support.js";
import { Cluster, requireCommand } from "../../reproductions/harness/cluster.js";

const SLOT_COUNT = 10;
const cluster = await Cluster.start({ gatewayCount: 2, tables: `
[players]
max_player_count = ${SLOT_COUNT}
[world_fields]
weather = { type = "text", default = "clear" }`, script: `
nimbara.define_action("start_rain", function() nimbara.set_world_field("weather", "rain") end)` });
const logins = [];
const listOnline = () => logins.filter(({ client }) => client.isLoggedIn);
const createToken = (account, claims = {}) =>
  requireCommand("token", cluster.directory, "--account", account, "--claims", JSON.stringify(claims));

async function startLogin(priority) {
  const account = `user-${logins.length}`;
  const login = { account, priority };
  const onQueue = ({ position }) => (login.position = position);
  login.client = new Client({ gateways: cluster.gateways, getToken: () => createToken(account, { priority }), onQueue });
  logins.push(login);
  await waitUntil(`${account} is online or queued`, () => login.client.isLoggedIn || login.position);
}

try {
  await test("the cap and the order hold when the leader and a gateway are killed", async () => {
    for (let index = 0; index < 3 * SLOT_COUNT; ++index) await startLogin(index % 4 === 0 ? 1 : 0);
    const queue = logins.slice(SLOT_COUNT).sort((first, second) => second.priority - first.priority);
    await waitUntil("each client knows its position", () => queue.every(({ position }, index) => position === index + 1));

    for (const [index, next] of queue.entries()) {
      if (index === 3) await cluster.stopProcesses([await cluster.findLeaderName(), "gateway-0"], "SIGKILL");
      await listOnline()[0].client.logout();
      await waitUntil("the slot is taken", () => listOnline().length >= SLOT_COUNT);
      assert.equal(listOnline().length, SLOT_COUNT);
      assert.ok(next.client.isLoggedIn, `${next.account} is not login ${index} of the queue`);
    }
  });

  await test("the C client creates a character, waits in the queue, and follows a world field", async () => {
    const child = spawn(process.argv[2], [cluster.gateways[1], await createToken("engine")], { timeout: 60_000 });
    const exit = once(child, "close");
    let output = "";
    child.stdout.on("data", (text) => (output += text));
    await waitUntil("the C client is queued", () => output.includes("position 1 of 1"));

    await listOnline()[0].client.logout();

    assert.deepEqual(await exit, [0, null]);
    assert.equal(JSON.parse(output.split("\n")[0]).characters[0].public_state.name, "Kim");
    const worldFields = output.trimEnd().split("\n").slice(-2).map((line) => JSON.parse(line).fields);
    assert.deepEqual(worldFields, ["clear", "rain"].map((text) => [{ name: "weather", value: { text } }]));
  });

  await test("getToken replaces a rejected token once, and its failure ends the login", async () => {
    const { gateways } = cluster;
    await listOnline()[0].client.logout();
    await (await Client.connect({ gateways, token: "outdated", getToken: () => createToken("late") })).logout();
    let callCount = 0;
    await assert.rejects(Client.connect({ gateways, getToken: () => `${++callCount}` }), { reason: "token_rejected" });
    assert.equal(callCount, 2);
    await assert.rejects(Client.connect({ gateways, getToken: () => Promise.reject(new Error("offline")) }), /getToken failed.*offline/);
  });
} finally {
  for (const { client } of logins) client.abortSession();
  await cluster.stopProcesses([...cluster.commandLines.keys()].filter((name) => cluster.isRunning(name)), "SIGKILL");
}
