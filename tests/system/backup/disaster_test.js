// A city under load is deleted with all its disks, and restored from the bucket and the key alone.
// The argument selects the server; with MinIO the city has two shards.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { test } from "node:test";
import { describeProvider } from "../login_service/login_services.js";
import { allocateAddress, callAction, requireCommand, runCommand, waitUntil } from "../reproductions/harness/index.js";
import { ProcessGroup } from "../support/process_group.js";
import { S3Server } from "./s3_server.js";
import { exitAfterTests, TradingCity, WORLD_FILES } from "./trading_city.js";

const URL = "s3://backups/my city+1/é";

await test("a deleted city is restored from its bucket", async () => {
  const server = await S3Server.start(process.argv[2]);
  const [loginAddress, closedAddress] = [allocateAddress(), allocateAddress()];
  const secretFiles = {
    client_secret: randomBytes(16).toString("hex"),
    "credentials/shop_secret": randomBytes(16).toString("hex"),
    "credentials/gateway/tls/privkey.pem": randomBytes(16).toString("hex"),
  };
  const files = {
    "login.toml": `url = "http://${loginAddress}"\nlisten_address = "${loginAddress}"\n${describeProvider("discord", "discord", { url: `http://${closedAddress}` })}`,
    "client/main.js": "// The game page's script.",
    client_secret: secretFiles.client_secret,
  };
  const original = await TradingCity.start({ shardCount: process.argv[2] === "minio" ? 2 : 1, files });
  original.writeFiles(secretFiles);
  fs.appendFileSync(`${original.directory}/cluster.toml`,
    `[[webhooks]]\nname = "shop"\nurl = "http://${closedAddress}/"\nsecret_file = "credentials/shop_secret"\nevents = ["order"]\n`);
  const options = await original.addBucket(server, URL);
  await original.startTrading();
  (await original.connectClient("ada")).logout();
  await requireCommand("staff", "add", "sam", original.directory, "--role", "moderator");
  const timeBeforeErasure = new Date(await original.waitForUpload()).toISOString();
  await runCommand("staff", "erase", "ada", original.directory); // It fails if the erasure is pending after 10 s.
  await waitUntil("the backup has the erasure", () => original.readFile("backup/erasures.txt").trim() !== "");
  await original.waitForUpload();
  await original.waitForTrades();
  const uploadedTimeMs = await original.waitForUpload();
  assert.match(await requireCommand("status", original.directory), /^Backup: \d+ s old in the bucket$/m);
  // A console on another machine continues the history from the bucket.
  const standby = new ProcessGroup();
  for (const name of ["cluster.toml", "credentials"]) fs.cpSync(`${original.directory}/${name}`, `${standby.directory}/${name}`, { recursive: true });
  standby.commandLines.set("console", ["console", standby.directory, "--listen", allocateAddress(), "--history-from", URL]);
  standby.startProcesses("console");
  await waitUntil("the console has restored the history", () => standby.readLog("console").includes(`restored the history from ${URL}`));
  await standby.stopAllProcesses();
  assert.ok(JSON.parse(await requireCommand("history", "trader0", standby.directory, "--json")).entries.length > 0);
  const formerCredentials = ["gateway/token_secret", "authority/certificate.crt", "login/signing_key.pem"].map((name) => [name, original.readFile(`credentials/${name}`)]);
  await original.destroy();

  const city = await TradingCity.restore(URL, ...options, "--with-configuration");
  await city.startCity();

  await city.checkTrades(original, uploadedTimeMs - 1);
  assert.deepEqual(city.gateways, original.gateways);
  assert.match(city.restoreOutput, /nimbara staff reissue sam/);
  for (const [name, contents] of Object.entries({ ...WORLD_FILES, ...files, ...secretFiles })) assert.equal(city.readFile(name), contents, name);
  for (const name of Object.keys(secretFiles)) assert.equal(fs.statSync(`${city.directory}/${name}`).mode & 0o077, 0, name);
  for (const [name, contents] of formerCredentials) assert.notEqual(city.readFile(`credentials/${name}`), contents, name);
  assert.match(city.readFile("cluster.toml"), /\[\[webhooks\]\]/);
  assert.ok(JSON.parse(await requireCommand("history", "trader0", city.directory, "--json")).entries.length > 0);
  const client = await city.connectClient("trader0");
  await callAction(client, "trade", { account: "trader1", sequence: 1_000_000 });
  client.logout();

  // The new city continues in the same bucket, which still has the former one's times and its erasure.
  await city.waitForUpload();
  await city.stop();
  const second = await TradingCity.restore(URL, ...options);
  assert.ok(!fs.existsSync(`${second.directory}/credentials/backup`) && !second.readFile("cluster.toml").includes("webhooks"));
  assert.equal(second.readFile("former/client_secret"), secretFiles.client_secret);
  assert.ok(Date.parse(second.restoreOutput.match(/Restored the city as of (\S+)/)[1]) > uploadedTimeMs);
  const earlier = await TradingCity.restore(URL, ...options, "--at", timeBeforeErasure);
  assert.match(earlier.restoreOutput, /Erased characters: 1\./);
  await requireCommand("verify-backup", URL, ...options);
});
exitAfterTests();
