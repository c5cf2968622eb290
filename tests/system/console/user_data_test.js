// A user's data from its import to its erasure, in the example city on four shards.
import assert from "node:assert/strict";
import fs from "node:fs";
import path from "node:path";
import { test } from "node:test";
import { requireCommand } from "../support/process_group.js";
import { EXAMPLE, Player } from "../typescript/example_player.js";
import { LocalCity } from "../typescript/local_city.js";
import { runCommand, waitUntil } from "./console_city.js";

const DEPLOYMENT = ["--replica-count", "1", "--simulation-node-count", "4"];
// Every personal value of the erased user has MARK, and those of the other user have KEPT_MARK.
const [MARK, KEPT_MARK] = ["zq7secret", "zq7kept"];
const ACCOUNT = `${MARK}-account`;
const ROWS = [
  { type: "character", id: "a1", account: ACCOUNT, name: `${MARK} first`, balance: 700, fields: { phone_number: 5550001 } },
  { type: "character", id: "a2", account: ACCOUNT, name: `${MARK} second`, position_m: [118, 134], fields: { inbox: [{ text: MARK }] } },
  { type: "phone_line", unique_key: "phone:5550001", fields: { owner: "a1" } },
  { type: "registration", id: "r1", fields: { plate: "GONE1", owner: "a2", owner_name: `${MARK} second` } },
];

const runStaffCommand = (city, ...commandLine) => requireCommand("staff", ...commandLine, city.directory);
const readStaffJson = async (city, ...commandLine) => JSON.parse(await runStaffCommand(city, ...commandLine, "--json"));

function listFilesWith(text, ...paths) {
  return paths.flatMap((file) => {
    if (fs.statSync(file).isDirectory()) return listFilesWith(text, ...fs.readdirSync(file).map((name) => path.join(file, name)));
    return fs.readFileSync(file).includes(text) ? [path.basename(file).replace(/-wal$/, "")] : [];
  });
}

// Saved states are compressed, so an export stands for them.
async function searchCity(city, text) {
  const file = path.join(city.directory, "export.sqlite");
  fs.rmSync(file, { force: true });
  await requireCommand("export", city.directory, "-o", file);
  return [...new Set(listFilesWith(text, file, `${city.directory}/history`, `${city.directory}/console`))]
    .filter((name) => text === MARK || !name.endsWith(".checkpoint"));
}

async function expectErased(city) {
  assert.deepEqual(await searchCity(city, MARK), []);
  assert.deepEqual(await searchCity(city, KEPT_MARK), ["export.sqlite", "history.sqlite", "console.sqlite"]);
  const officer = new Player(city, "guest:zoe");
  await officer.logIn();
  try {
    assert.equal(officer.client.worldFields.weather, "rain");
    const search = async (values) => JSON.stringify(await officer.callAction("search", values));
    assert.doesNotMatch(await search({ name: MARK }), /GONE1/);
    assert.match(await search({ plate: "GONE" }), /GONE1/);
    assert.match(await search({ name: "ada" }), /QUILL1/);
  } finally {
    await officer.client.logout();
  }
}

await test("a user's data", async (context) => {
  const [city, restoredCity] = [new LocalCity(), new LocalCity()];
  const [user, officer] = [new Player(city, ACCOUNT), new Player(city, "guest:zoe")];
  const backup = `${city.directory}/backups/before.backup`;
  context.after(async () => {
    await Promise.all([user, officer].map(({ client }) => client?.logout()));
    await Promise.all([city.stop(), restoredCity.stop()]);
  });
  await city.start({ worldDirectory: EXAMPLE, initOptions: [...DEPLOYMENT, "--shard-count", "4"] });

  await context.test("is imported once", async () => {
    const files = [`${city.directory}/rows.jsonl`, ...fs.readdirSync(`${EXAMPLE}/import`).map((name) => `${EXAMPLE}/import/${name}`)];
    fs.writeFileSync(files[0], ROWS.map((row) => JSON.stringify(row)).join("\n"));
    assert.match(await requireCommand("import", city.directory, ...files), /characters: 5; other objects: 7; item stacks: 5; cash: 50455/);
    assert.match(await requireCommand("import", city.directory, ...files), /characters: 0; other objects: 0;[^]*: 12\./);
    await Promise.all([user.logIn(), officer.logIn()]);
    assert.deepEqual([user.state.balance, officer.countUnits("gold_bar"), officer.client.self.name], [700, 12, "Zoë Marchand"]);
    await officer.teleport({ x: 12, y: 6 });
    assert.equal((await officer.findObject("ZM2")).fields.color, "blue");
    await waitUntil("a search finds the records", async () => (await readStaffJson(city, "search", "Registration")).objects.length === 3);
  });

  await context.test("is used by scripts, which set a world field and are profiled", async () => {
    assert.deepEqual(user.client.worldFields, { weather: "clear" });
    const change = new Promise((resolve) => user.client.on("worldFields", resolve));
    await officer.callAction("set_weather", { weather: "rain" });
    assert.deepEqual(await change, { weather: "rain" });
    await user.callAction("buy_car", { color: "red" });
    await user.callAction("text", { to: 5550001, text: `${MARK} text` });
    await user.waitForText(new RegExp(MARK));
    await user.client.actions.chat(`${MARK} chat`);
    await user.callAction("history", { with: 5550001 });
    await officer.callAction("text", { to: 5550117, text: KEPT_MARK });
    await runStaffCommand(city, "revive", ACCOUNT, "--character", "1", "--reason", `${MARK} reason`);
    await runStaffCommand(city, "token", ACCOUNT);
    await runStaffCommand(city, "revive", "guest:zoe", "--reason", KEPT_MARK);
    const profile = JSON.parse(await requireCommand("profile", city.directory, "--json")).find(({ handler }) => handler.includes("'history'"));
    assert.ok(profile.call_count === 1 && profile.rerun_count >= 1 && profile.time_ms > 0, JSON.stringify(profile));
  });

  await context.test("is erased", async () => {
    const files = await searchCity(city, MARK);
    for (const name of ["export.sqlite", "history.sqlite", "console.sqlite"]) assert.ok(files.includes(name), name);
    await requireCommand("backup", city.directory, "-o", backup);
    await runStaffCommand(city, "ban", ACCOUNT, "--reason", `${MARK} ban`);
    assert.match((await runCommand(["staff", "erase", ACCOUNT, city.directory])).stderr, /ends_ban/);
    const { exitCode, stderr } = await runCommand(["staff", "erase", ACCOUNT, city.directory, "--ends-ban", "true"]);
    assert.ok(exitCode === 0 || stderr.includes("pending"), stderr);
    await waitUntil("the erasure is complete", async () => (await readStaffJson(city, "log", "--command", "erased")).operations.length > 0);
    await expectErased(city);
  });

  await context.test("stays erased in a rebuilt history", async () => {
    await city.stopProcesses("up", "SIGTERM");
    fs.rmSync(`${city.directory}/history`, { recursive: true });
    await city.startCity();
    await waitUntil("the erasure is repeated", async () => (await readStaffJson(city, "log", "--command", "erased").catch(() => null))?.operations.length > 1);
    await expectErased(city);
    await city.stopProcesses("up", "SIGTERM");
  });

  await context.test("stays erased in the restore of an earlier backup", async () => {
    fs.rmSync(`${city.directory}/backups/erasures.txt`);
    assert.match((await runCommand(["restore", backup, restoredCity.directory])).stderr, /erasures.txt does not exist.*--without-erasures/);
    await restoredCity.start({ backup, initOptions: [...DEPLOYMENT, "--erasures", `${city.directory}/erasures.txt`], upOptions: ["--no-console"] });
    await expectErased(restoredCity);
    const newcomer = new Player(restoredCity, ACCOUNT);
    await newcomer.logIn();
    await newcomer.client.logout();
    assert.notEqual(newcomer.client.self.id, user.client.self.id);
  });
});
