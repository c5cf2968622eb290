// Times a backup and a restore through a directory and a bucket, and measures what the loss of a whole city costs.
// Usage: tests/system/backup/with_s3_servers.sh node bench/features/bucket.js [SCALE [garage|minio]]
import assert from "node:assert/strict";
import fs from "node:fs";
import { Random } from "../../tests/audit/support.js";
import { S3Server } from "../../tests/system/backup/s3_server.js";
import { TradingCity, WORLD_FILES } from "../../tests/system/backup/trading_city.js";
import { requireCommand, sleep } from "../../tests/system/reproductions/harness/index.js";
import { SCALE, makeArray, measureCommand, measureOperation } from "./measurement.js";

const RECORD_COUNT = 20_000 * SCALE;
const OBSERVATION_MS = 60_000;
const URL = "s3://backups/city";
const random = new Random(SCALE);
const server = await S3Server.start(process.argv[3] ?? "garage");
const original = await TradingCity.start({
  shardCount: Number(process.env.SHARD_COUNT ?? 1),
  backupTable: "",
  files: { "world.toml": `${WORLD_FILES["world.toml"]}\n[types.text]\nkind = "record"\nfields.body = { type = "text" }` },
});
original.writeFiles({ "texts.jsonl": makeArray(RECORD_COUNT, (id) =>
  `${JSON.stringify({ type: "text", id, fields: { body: makeArray(4, () => random.drawFraction()).join(" ") } })}\n`).join("") });
await requireCommand("import", original.directory, `${original.directory}/texts.jsonl`);
await original.startTrading(20);

const file = `${server.directory}/city.backup`;
await measureCommand(undefined, `backup of ${RECORD_COUNT} records to a file`, "backup", original.directory, "-o", file);
console.log(`the file has ${fs.statSync(file).size} bytes`);
await original.stopProcesses("up", "SIGTERM");
fs.rmSync(`${original.directory}/backup`, { recursive: true });
fs.rmSync(`${original.directory}/up.log`);
await original.startCity();
await original.waitForBackup();
const options = await measureOperation(undefined, `upload of ${original.measureBackupSize()} bytes, until status shows it`, async () => {
  const bucketOptions = await original.addBucket(server, URL);
  await original.waitForReport("the bucket has the directory", (report) => report.uploaded_time_us === report.saved_time_us);
  return bucketOptions;
});

// A loss just before an increment's upload ends costs the time since the end of the previous increment.
let [lastEndTimeMs, maxLossMs] = [undefined, 0];
server.handleRequest = (request, response) => {
  const endTimeUs = request.url.match(/\/\d+-(\d+)-\d+-increment-/)?.[1];
  if (request.method !== "PUT" || !endTimeUs) return false;
  response.on("finish", () => {
    maxLossMs = Math.max(maxLossMs, Date.now() - (lastEndTimeMs ?? Infinity));
    lastEndTimeMs = endTimeUs / 1000;
  });
  return false;
};
await sleep(OBSERVATION_MS + 10_000 * Math.random());
console.log(`worst moment for a loss within ${OBSERVATION_MS / 1000} s: ${(maxLossMs / 1000).toFixed(2)} s of changes`);
await measureOperation(undefined, "restore from the directory", () => TradingCity.restore(`${original.directory}/backup`));
const lossTimeMs = Date.now();
assert.ok(original.confirmations.at(-1).timeMs > lossTimeMs - 5000, "the players have stopped trading");
await original.destroy();

const city = await measureOperation(undefined, "restore from the bucket", () => TradingCity.restore(URL, ...options, "--with-configuration"));
await measureOperation(undefined, "up", () => city.startCity());
const firstLossTimeMs = await city.checkTrades(original, lossTimeMs - 15_000);
console.log(`the totals are exact; the city lacks the trades of the last ${((lossTimeMs - (firstLossTimeMs ?? lossTimeMs)) / 1000).toFixed(2)} s`);
process.exit(0);
