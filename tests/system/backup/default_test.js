// The continuous backup that `up` runs without any option.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { test } from "node:test";
import { requireCommand, runCommand, waitUntil } from "../reproductions/harness/index.js";
import { exitAfterTests, expectRefusal, TradingCity, WORLD_FILES } from "./trading_city.js";

const SMALL_CLUSTER = ["--replica-count", 1, "--simulation-node-count", 1, "--gateway-count", 1];

async function restartWithTable(city, keys) {
  await city.stopProcesses("up", "SIGTERM");
  city.writeFiles({ "cluster.toml": city.readFile("cluster.toml").replace(/\[backup\][^]*/, `[backup]\n${keys}\n`) });
  fs.rmSync(`${city.directory}/up.log`);
  await city.startCity();
}

await test("the default backup", async (context) => {
  const city = await TradingCity.start({ files: { "client/logo.png": "logo", "notes.txt": "private", "credentials/gateway/tls/privkey.pem": "secret" } });
  await city.startTrading();

  await context.test("is restarted, and status shows its age", async () => {
    await city.waitForBackup();
    process.kill(city.findProcess("backup"), "SIGKILL");
    await city.waitForOutput("backup ended by signal 9; restarting it");
    await city.waitForBackup();
    assert.match(await requireCommand("status", city.directory), /^Backup: \d+ s old, without a bucket$/m);
    const { url, token } = JSON.parse(city.readFile("console/local.json"));
    const status = await (await fetch(new URL("api/status", url), { headers: { Authorization: `Bearer ${token}.operator` } })).json();
    assert.match(status.shards[0].backup.description, /^\d+ s old, without a bucket$/);
  });

  await context.test("restores the trades and the world files of a time, and no secret", async () => {
    const timeMs = Math.floor(await city.waitForBackup());
    city.writeFiles({ "scripts/main.lua": `${WORLD_FILES["scripts/main.lua"]}\n-- edited`, "scripts/new.lua": "" });
    fs.rmSync(`${city.directory}/client/logo.png`);
    await city.waitForBackup();

    const earlier = await TradingCity.restore(`${city.directory}/backup`, "--at", new Date(timeMs).toISOString(), ...SMALL_CLUSTER);
    assert.equal(earlier.readFile("scripts/main.lua"), WORLD_FILES["scripts/main.lua"]);
    assert.equal(earlier.readFile("client/logo.png"), "logo");
    assert.equal(earlier.readFile("former/cluster.toml"), city.readFile("cluster.toml"));
    for (const name of ["scripts/new.lua", "notes.txt", "credentials/gateway/tls", "former/credentials"]) assert.ok(!fs.existsSync(`${earlier.directory}/${name}`), name);
    await earlier.startCity();
    await earlier.checkTrades(city, timeMs - 1);
    await earlier.stop();

    const latest = await TradingCity.restore(`${city.directory}/backup`, "--with-configuration");
    assert.equal(latest.readFile("scripts/main.lua"), city.readFile("scripts/main.lua"));
    assert.equal(latest.readFile("scripts/new.lua"), "");
    assert.ok(!fs.existsSync(`${latest.directory}/client/logo.png`));
    assert.ok(latest.readFile("cluster.toml").includes(city.gateways[0]));
    assert.match(latest.readFile("cluster.toml"), /\[backup\]\ninterval = .0.5s./);
  });

  await context.test("starts a new chain after the deletion of its files", async () => {
    for (const name of city.listBackupFiles()) fs.rmSync(`${city.directory}/backup/${name}`);
    await waitUntil("the backup can be restored", async () => /can restore:\n +\d/.test(Object.values(await runCommand("verify-backup", `${city.directory}/backup`)).join("\n")));
    const timeMs = Math.floor(await city.waitForBackup());

    const restored = await TradingCity.restore(`${city.directory}/backup`, ...SMALL_CLUSTER);
    await restored.startCity();
    await restored.checkTrades(city, timeMs - 1);
    await restored.stop();
  });

  await context.test("pauses below min_free_size, and keeps its files", async () => {
    await restartWithTable(city, 'interval = "0.5s"\nmin_free_size = "1000TB"');
    const names = city.listBackupFiles();
    await city.waitForReport("the backup reports its pause", (report) => /^paused: the volume of .* lacks/.test(report.error));
    await city.waitForTrades();
    assert.deepEqual(city.listBackupFiles(), names);
  });

  await context.test("stays within max_size", async () => {
    await restartWithTable(city, 'interval = "0.2s"\nmax_size = "2MB"');
    const [firstName] = city.listBackupFiles();
    await waitUntil("the oldest file is removed", async () => {
      city.writeFiles({ "client/noise.bin": randomBytes(100_000) });
      await city.waitForBackup();
      return !city.listBackupFiles().includes(firstName);
    }, 300_000);
    // The limit does not apply to the newest chain, which a slow full file prolongs. A restart ends it.
    await restartWithTable(city, 'interval = "0.2s"\nmax_size = "2MB"');
    await city.waitForBackup();
    await city.stopProcesses("up", "SIGTERM");
    assert.ok(city.measureBackupSize() <= 2e6, `the backup has ${city.measureBackupSize()} bytes`);
    await requireCommand("verify-backup", `${city.directory}/backup`);
  });

  await context.test("an invalid table is refused before any process starts", async () => {
    city.writeFiles({ "cluster.toml": city.readFile("cluster.toml").replace("2MB", "much") });
    await expectRefusal(/cluster.toml: line \d+: backup.max_size: expected a size/, "up", city.directory);
  });
  city.stopTrading();
});
exitAfterTests();
