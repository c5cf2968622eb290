// The uploads and restores of one city while its bucket fails, or has damaged objects. The argument selects the server.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { test } from "node:test";
import { requireCommand, waitUntil } from "../reproductions/harness/index.js";
import { ProcessGroup } from "../support/process_group.js";
import { S3Server } from "./s3_server.js";
import { exitAfterTests, expectRefusal, TradingCity } from "./trading_city.js";

const SMALL_CLUSTER = ["--replica-count", 1, "--simulation-node-count", 1, "--gateway-count", 1];
const PART_BYTE_COUNT = 4 << 20;
const server = await S3Server.start(process.argv[2]);
const scratchDirectory = new ProcessGroup().directory;
const isFullFile = (key) => /-(full|history)-/.test(key);

async function checkRestore(original, timeMs, ...options) {
  const city = await TradingCity.restore(...options, ...SMALL_CLUSTER);
  await city.startCity();
  await city.checkTrades(original, timeMs - 1);
  await city.stopProcesses("up", "SIGTERM");
  return city;
}

await test("a failing bucket", async (context) => {
  const url = "s3://backups/failing";
  const city = await TradingCity.start({ backupTable: 'interval = "0.5s"\nmax_size = "1MB"' });
  await city.startTrading();

  await context.test("refuses wrong settings, and saves none", async () => {
    await expectRefusal(/needs --endpoint/, "backup-bucket", url, city.directory);
    await expectRefusal(/status 404 \(NoSuchBucket/, "backup-bucket", "s3://missing", city.directory, ...server.options);
    process.env.AWS_SECRET_ACCESS_KEY = "0".repeat(64);
    await expectRefusal(/status 403/, "backup-bucket", url, city.directory, ...server.options);
    process.env.AWS_SECRET_ACCESS_KEY = server.secretAccessKey;
    assert.ok(!fs.existsSync(`${city.directory}/credentials/backup`));
  });
  const options = await city.addBucket(server, url);
  await city.waitForUpload();

  await context.test("stops neither the players nor the bounded local backup, and the uploads resume", async () => {
    const heldResponses = [];
    server.handleRequest = (_, response) => heldResponses.push(response);
    await waitUntil("a request hangs", () => heldResponses.length > 0);
    const outageTimeUs = Date.now() * 1000;
    await city.waitForTrades();
    await city.waitForBackup();
    const names = city.listBackupFiles();
    server.handleRequest = (_, response) => response.writeHead(503).end();
    for (const response of heldResponses) response.destroy();
    const report = await city.waitForReport("the report has the error", ({ error }) => /got status 503/.test(error));
    assert.ok(Number(report.uploaded_time_us) < outageTimeUs);
    await waitUntil("files that the bucket lacks are removed", async () => {
      city.writeFiles({ "client/noise.bin": randomBytes(100_000) });
      await city.waitForBackup();
      return !city.listBackupFiles().includes(names.at(-1));
    }, 300_000);
    assert.match(await requireCommand("status", city.directory), /^Backup: .* old in the bucket; .* got status 503/m);

    server.handleRequest = () => false;
    const timeMs = await city.waitForUpload();
    await city.waitForReport("the error has ended", ({ error }) => !error);
    await checkRestore(city, timeMs, url, ...options);
  });

  await context.test("gets the world while the erasure list or the configuration is unreadable", async () => {
    for (const [name, pattern] of [["backup/erasures.txt", /erasure list is outdated/], ["login.toml", /secrets are outdated/]]) {
      city.writeFiles({ [name]: "damaged" });
      await city.waitForReport(`the report has the error of ${name}`, ({ error }) => pattern.test(error));
      await city.waitForUpload();
      fs.rmSync(`${city.directory}/${name}`);
      await city.waitForReport("the error has ended", ({ error }) => !error);
    }
  });

  await context.test("completes a file whose uploads are cut, and whose process is killed", async () => {
    const contents = randomBytes(2.5 * PART_BYTE_COUNT);
    const cutPaths = new Set();
    let isKilled = false;
    server.handleRequest = (request, response) => {
      if (request.method !== "PUT" || Number(request.headers["content-length"]) < PART_BYTE_COUNT || cutPaths.size >= 3 || cutPaths.has(request.url)) return false;
      cutPaths.add(request.url);
      if (cutPaths.size === 2) isKilled = process.kill(city.findProcess("backup"), "SIGKILL");
      server.forwardRequest(request, response, PART_BYTE_COUNT / 2);
      return true;
    };
    city.writeFiles({ "models/large.bin": contents });
    await waitUntil("the backup is killed", () => isKilled, 120_000);
    await requireCommand("verify-backup", url, ...options);
    const timeMs = await city.waitForUpload();
    assert.equal(cutPaths.size, 3);
    // A restore repeats its failed requests too.
    let requestCount = 0;
    server.handleRequest = (_, response) => [1, 3].includes(++requestCount) && response.writeHead(500).end();
    const restored = await checkRestore(city, timeMs, url, ...options);
    assert.ok(fs.readFileSync(`${restored.directory}/models/large.bin`).equals(contents));
  });
  server.handleRequest = () => false;
  await city.destroy();
});

await test("a bucket's objects", async (context) => {
  const url = "s3://backups/objects";
  server.handleRequest = (request, response) => request.method === "DELETE" && !request.url.includes("access-check") && response.writeHead(403).end();
  const city = await TradingCity.start({ backupTable: 'interval = "0.5s"\nfull_interval = "2s"\nkeep = "5s"' });
  const options = await city.addBucket(server, url);
  await city.startTrading();
  await city.waitForUpload();

  await context.test("expire, but not those of others", async () => {
    const firstKeys = (await server.listKeys("objects/")).filter((key) => isFullFile(key) || key.includes("-increment-"));
    await server.putObject("objects/notes.txt", "mine");
    await city.waitForReport("the report has the refused deletion", ({ error }) => /DELETE .* got status 403/.test(error));
    await city.waitForUpload();
    server.handleRequest = () => false;
    await waitUntil("the first files have expired", async () => !(await server.listKeys("objects/")).some((key) => firstKeys.includes(key)), 120_000);
    assert.equal(String(await server.fetchObject("objects/notes.txt")), "mine");
  });
  const timeMs = await city.waitForUpload();
  await waitUntil("the bucket has its last two chains whole, and two increments in the last", async () => {
    process.kill(city.findProcess("backup"), "SIGCONT");
    await city.waitForUpload();
    process.kill(city.findProcess("backup"), "SIGSTOP");
    const fileKeys = (await server.listKeys("objects/")).filter((key) => /-0-\d+$/.test(key));
    const [previousIndex, lastIndex] = fileKeys.flatMap((key, index) => (isFullFile(key) ? [index] : [])).slice(-2);
    const getNumber = (key) => parseInt(key.split("/").at(-1));
    return lastIndex < fileKeys.length - 2 && getNumber(fileKeys.at(-1)) - getNumber(fileKeys[previousIndex]) === fileKeys.length - 1 - previousIndex;
  }, 300_000);
  await city.destroy();
  const keys = (await server.listKeys("objects/")).filter((key) => /-\d+-\d+$/.test(key));

  await context.test("need their key", async () => {
    fs.writeFileSync(`${scratchDirectory}/key`, randomBytes(32).toString("hex"));
    await expectRefusal(/no backup that is encrypted with the given key/, "restore", url, `${scratchDirectory}/city`, ...server.options, "--key-file", `${scratchDirectory}/key`);
    fs.writeFileSync(`${scratchDirectory}/key`, "password");
    await expectRefusal(/is not a backup key/, "restore", url, `${scratchDirectory}/city`, ...server.options, "--key-file", `${scratchDirectory}/key`);
    assert.deepEqual(fs.readdirSync(scratchDirectory), ["key"]);
    for (const key of keys.slice(-3)) assert.ok(!(await server.fetchObject(key)).includes("NIMBMANI"), `${key} has plaintext`);
  });

  const key = keys.at(-1);
  const bytes = await server.fetchObject(key);
  const replacements = {
    "a changed bit": Buffer.from(bytes.map((byte, index) => byte ^ (index === 40))),
    "a truncation": bytes.subarray(0, -1),
    "another object's contents": await server.fetchObject(keys.at(-2)),
  };
  for (const [description, replacement] of Object.entries(replacements)) {
    await context.test(`are refused after ${description}`, async () => {
      await server.putObject(key, replacement);
      await expectRefusal(new RegExp(`${key} fails its authentication[^]*choose a time with --at`), "restore", url, `${scratchDirectory}/city`, ...options);
      await expectRefusal(/the backup is incomplete. It can restore:\n {2}\S+ to /, "verify-backup", url, ...options);
      await server.putObject(key, bytes);
    });
  }

  await context.test("are restored from the previous chain if the last full file is damaged", async () => {
    const fullKey = keys.slice(0, -1).findLast(isFullFile);
    const fullBytes = await server.fetchObject(fullKey);
    await server.putObject(fullKey, "");
    await checkRestore(city, timeMs, url, ...options);
    await server.putObject(fullKey, fullBytes);
  });
});
exitAfterTests();
