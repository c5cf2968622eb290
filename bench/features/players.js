// Times the features whose cost follows the number of players. Usage: node bench/features/players.js [SCALE]
// It needs the CMake target c_character_client.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { promisify } from "node:util";
import { createCharacter, listCharacters } from "@nimbara/client";
import { Cluster, callAction, makeWorldFile, requireCommand, requireOk, sleep, waitUntil } from "../../tests/system/reproductions/harness/index.js";
import { createPage } from "../../tests/system/reproductions/harness/pages.js";
import { SCALE, makeArray, measureCommand, measureOperation } from "./measurement.js";

const PLAYER_COUNT = 100 * SCALE;
// The spawn points are far apart, so that decoding the views takes little of this process's time.
const makeTables = (slotCount) => `
[players]
max_character_count = 16
max_player_count = ${slotCount}
[view]
near_radius_m = 5
mid_radius_m = 10
far_radius_m = 15
[channels.radio]
is_open = true
[world_fields]
weather = { type = "text" }
${makeArray(PLAYER_COUNT, (index) => `[[spawn_points]]\nposition_m = [${20 + 50 * (index % 39)}, ${20 + 50 * Math.floor(index / 39)}]\n`).join("")}`;
const SCRIPT = `
nimbara.define_action("list_players", function(_, request)
  local entries, cursor = nimbara.list_online_players{limit = 100, cursor = request.cursor, channel = request.channel}
  return {count = #entries, cursor = cursor}
end)
nimbara.define_action("broadcast", function(player) return nimbara.send_channel_message(player, "radio", "bonus") end)
nimbara.on_message("bonus", function(player) nimbara.mint_money(player, 1) end)
nimbara.define_action("set_weather", function(_, weather) nimbara.set_world_field("weather", weather) end)
nimbara.define_action("start_rain", function() nimbara.set_world_field("weather", "rain") end)`;

const cluster = await Cluster.start({ shardCount: Number(process.env.SHARD_COUNT ?? 1), hasConsole: true, tables: makeTables(PLAYER_COUNT), script: SCRIPT });
const getOptions = (account) => ({ gateways: cluster.gateways, token: cluster.makeToken(account), timeoutMs: 300_000 });
const waitForAll = (description, clients, predicate) => waitUntil(description, () => clients.every(predicate), 300_000);
const userNames = makeArray(PLAYER_COUNT, (index) => `user${index}`);

await measureOperation(cluster, `createCharacter, ${PLAYER_COUNT} users at once`, () =>
  Promise.all(userNames.map((account) => createCharacter(getOptions(account), "Kim Alder"))));
await measureOperation(cluster, `listCharacters, ${PLAYER_COUNT} users at once`, () =>
  Promise.all(userNames.map((account) => listCharacters(getOptions(account)))));
await measureOperation(cluster, "createCharacter, 10 of one user in sequence", async () => {
  for (let count = 0; count < 10; ++count) await createCharacter(getOptions("collector"), "Kim Alder");
});
const players = userNames.map((account) => cluster.startClient(account, { loginTimeoutMs: 300_000 }));
await measureOperation(cluster, `login of ${PLAYER_COUNT} below the cap`, () => Promise.all(players.map(({ ready }) => ready)));
await Promise.all(players.map((player) => requireOk(player.actions.joinChannel("radio"))));
await measureOperation(cluster, "idle, 1 s", () => sleep(1000));

for (const channel of [undefined, "radio"]) {
  await measureOperation(cluster, `list_online_players${channel ? " of a channel" : ""}, all ${PLAYER_COUNT}`, async () => {
    let count = 0;
    let page = {};
    do {
      page = await callAction(players[0], "list_players", { cursor: page.cursor, channel });
      count += page.count;
    } while (page.cursor);
    assert.equal(count, PLAYER_COUNT);
  });
}
assert.equal((await measureOperation(cluster, "GET players", () => cluster.requireApi("players"))).players.length, PLAYER_COUNT);
await measureCommand(cluster, "staff players", "staff", "players", cluster.directory);
await measureOperation(cluster, `send_channel_message, until ${PLAYER_COUNT} see its effect`, async () => {
  assert.equal(await callAction(players[0], "broadcast"), PLAYER_COUNT);
  await waitForAll("every player has the bonus", players, (player) => player.privateState.balance === 501);
});
await measureOperation(cluster, `set_world_field, until ${PLAYER_COUNT} have it`, async () => {
  await callAction(players[1], "set_weather", "fog");
  await waitForAll("every player has the field", players, (player) => player.worldFields.weather === "fog");
});
const page = await createPage();
const staffToken = await requireCommand("staff", "add", "sam", cluster.directory, "--role", "viewer");
await page.goto(`http://${cluster.consoleAddress}/#token=${staffToken}`);
await page.getByRole("link", { name: "Players" }).waitFor();
await measureOperation(cluster, "console page, from Players to the table", async () => {
  await page.getByRole("link", { name: "Players" }).click();
  await page.locator("tr").nth(Math.min(PLAYER_COUNT, 300)).waitFor();
});
await page.context().browser().close();

const queue = makeArray(PLAYER_COUNT, (index) => ({ account: `queued${index}` }));
await measureOperation(cluster, `login queue, until ${PLAYER_COUNT} have a position`, () => {
  for (const login of queue)
    login.client = cluster.startClient(login.account, { loginTimeoutMs: 300_000, onQueue: ({ position }) => (login.position = position) });
  return waitForAll("every login has a position", queue, (login) => login.position);
});
await measureOperation(cluster, "idle with the queue, 1 s", () => sleep(1000));
await measureOperation(cluster, "login queue, 10 logouts and admissions in sequence", async () => {
  for (let count = 1; count <= 10; ++count) {
    await players.pop().logout();
    await waitUntil("the slot is taken", () => queue.filter(({ client }) => client.isLoggedIn).length === count);
  }
});
await measureOperation(cluster, "login queue, admission of the rest after an edit", async () => {
  await cluster.applyFiles({ "world.toml": makeWorldFile(makeTables(3 * PLAYER_COUNT)) });
  await waitForAll("the queue is empty", queue, ({ client }) => client.isLoggedIn);
});
await measureOperation(cluster, "C client: a new character, its login, a world field", () =>
  promisify(execFile)("build/release/tests/system/sdk/c_character_client", [cluster.gateways[0], cluster.makeToken("engine")]));
process.exit(0);
