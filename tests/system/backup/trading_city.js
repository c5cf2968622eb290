// A city under `nimbara up`, whose players send each other money and coins, and so never change the totals.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { Client } from "@nimbara/client";
import { allocateAddress, callAction, makeWorldFile, requireCommand, runCommand, sleep, waitUntil } from "../reproductions/harness/index.js";
import { ProcessGroup } from "../support/process_group.js";
import { LocalCity } from "../typescript/local_city.js";

const BALANCE = 500;
const COIN_COUNT = 10;

export const WORLD_FILES = {
  "world.toml": makeWorldFile('[types.character.fields]\nsequence = { type = "integer" }\n[types.coin]\nkind = "item"'),
  "scripts/main.lua": `
nimbara.define_action("prepare", function(player, position)
  for _ = 1, ${COIN_COUNT} do nimbara.mint_item(player, "coin") end
  nimbara.teleport(player, position)
end)
nimbara.on_message("gift", function() end)
nimbara.define_action("trade", function(player, values)
  player.fields.sequence = values.sequence
  local target = nimbara.find_by_key("account:" .. values.account)
  local coin = nimbara.find_item(player, "coin")
  nimbara.send_message(player, target, "gift", {money = math.min(player.balance, values.sequence % 7), items = {coin}})
end)`,
};

export class TradingCity extends LocalCity {
  clients = [];
  confirmations = []; // { account, sequence, timeMs }
  #isTrading = false;

  // `backupTable` has the keys of [backup], and `files` are added to the directory.
  static async start({ shardCount = 1, backupTable = 'interval = "0.5s"', files = {}, tables = "" } = {}) {
    const city = new TradingCity();
    city.writeFiles({ ...WORLD_FILES, ...files });
    await requireCommand("init", city.directory, "--shard-count", shardCount, "--simulation-node-count", shardCount,
      "--replicas", Array.from({ length: shardCount }, allocateAddress), "--gateways", `ws://${allocateAddress()}`);
    fs.appendFileSync(`${city.directory}/cluster.toml`, `[backup]\n${backupTable}\n${tables}`);
    await city.startCity();
    return city;
  }

  static async restore(source, ...options) {
    const city = new TradingCity();
    city.restoreOutput = await requireCommand("restore", source, city.directory, ...options);
    return city;
  }

  readFile(name) {
    return fs.readFileSync(`${this.directory}/${name}`, "utf8");
  }

  listBackupFiles() {
    return fs.readdirSync(`${this.directory}/backup`).filter((name) => name.endsWith(".backup"));
  }

  measureBackupSize() {
    return this.listBackupFiles().reduce((sum, name) => sum + (fs.statSync(`${this.directory}/backup/${name}`, { throwIfNoEntry: false })?.size ?? 0), 0);
  }

  // Returns the options with which a command reads the bucket. They name a copy of the key outside the city.
  async addBucket(server, url) {
    await requireCommand("backup-bucket", url, this.directory, ...server.options);
    const keyFile = `${new ProcessGroup().directory}/key`;
    fs.copyFileSync(`${this.directory}/credentials/backup/key`, keyFile);
    return [...server.options, "--key-file", keyFile];
  }

  async connectClient(account) {
    const client = new Client({ gateways: this.gateways, token: await this.createToken(account) });
    await client.ready;
    return client;
  }

  // With two shards, every other payment crosses the border.
  async startTrading(playerCount = 6) {
    const accounts = Array.from({ length: playerCount }, (_, index) => `trader${index}`);
    this.clients = await Promise.all(accounts.map((account) => this.connectClient(account)));
    await Promise.all(this.clients.map((client, index) => callAction(client, "prepare", { x: index % 2 ? 1500 : 500, y: 500 })));
    this.#isTrading = true;
    this.clients.forEach(async (client, index) => {
      for (let sequence = 1; this.#isTrading; ++sequence) {
        const account = accounts[(index + 1 + (sequence % (playerCount - 1))) % playerCount];
        const result = await client.actions.call("trade", { account, sequence }).catch(() => ({}));
        if (result.isOk) this.confirmations.push({ account: accounts[index], sequence, timeMs: Date.now() });
        await sleep(100);
      }
    });
    await this.waitForTrades();
  }

  stopTrading() {
    this.#isTrading = false;
    for (const client of this.clients) client.logout();
  }

  waitForTrades(count = 30) {
    const expectedCount = this.confirmations.length + count;
    return waitUntil(`${count} further trades are confirmed`, () => this.confirmations.length >= expectedCount);
  }

  // Returns the report of the backup in shard 0's status, once `isMatch` accepts it.
  waitForReport(description, isMatch) {
    return waitUntil(description, async () => {
      const { exitCode, stdout } = await runCommand("status", this.directory, "--json");
      const backup = exitCode === 0 && JSON.parse(stdout.split("\n")[0]).backup;
      return backup?.report && isMatch(backup.report, backup) && backup.report;
    }, 120_000);
  }

  // Waits until the report's `field` has passed the present, and returns it in milliseconds.
  async waitForBackup(field = "saved_time_us") {
    const timeUs = Date.now() * 1000;
    return (await this.waitForReport(`${field} has passed ${timeUs}`, (report) => Number(report[field]) > timeUs))[field] / 1000;
  }

  waitForUpload() {
    return this.waitForBackup("uploaded_time_us");
  }

  // Kills every process at once, and deletes the directory.
  async destroy() {
    const ids = ["backup", "log", "simulate", "gateway", "console", "login"].flatMap((command) => this.listProcesses(command));
    await this.stopProcesses("up"); // Its children get SIGKILL.
    this.stopTrading();
    const isRunning = (id) => {
      try {
        return fs.readFileSync(`/proc/${id}/cmdline`).length > 0;
      } catch {
        return false;
      }
    };
    await waitUntil("every process has ended", () => !ids.some(isRunning));
    fs.rmSync(this.directory, { recursive: true, maxRetries: 20 });
  }

  // Checks that this running city has the totals of `original`, and its trades up to `timeMs`.
  // Returns the time of the first confirmed trade that it lacks.
  async checkTrades(original, timeMs) {
    const file = `${this.directory}/export-${performance.now()}.sqlite`;
    await requireCommand("export", this.directory, "-o", file);
    const query = (statement) => JSON.parse(execFileSync("sqlite3", ["-json", file, statement], { encoding: "utf8" }));
    const [totals] = query(`SELECT (SELECT total(balance) FROM objects WHERE id NOT IN (SELECT id FROM characters WHERE coalesce(account, '') NOT LIKE 'trader%'))
      + (SELECT total(balance) FROM messages) AS money, (SELECT total(quantity) FROM objects WHERE type = 'coin') AS coins`);
    assert.deepEqual(totals, { money: BALANCE * original.clients.length, coins: COIN_COUNT * original.clients.length });
    const sequences = new Map(query("SELECT account, sequence FROM fields_character JOIN characters USING (id)").map(({ account, sequence }) => [account, sequence]));
    const firstLoss = original.confirmations.find(({ account, sequence }) => sequence > (sequences.get(account) ?? 0));
    assert.ok(!(firstLoss?.timeMs <= timeMs), `the trade ${JSON.stringify(firstLoss)} precedes ${timeMs}, but is lost`);
    return firstLoss?.timeMs;
  }
}

// Returns the standard error of a command that must fail with `pattern` in it.
export async function expectRefusal(pattern, ...commandLine) {
  const { exitCode, stderr } = await runCommand(...commandLine);
  assert.notEqual(exitCode, 0, `nimbara ${commandLine.join(" ")} has succeeded`);
  assert.match(stderr, pattern);
  return stderr;
}

// The processes and clients of a failed test would keep this process alive.
export const exitAfterTests = () => setTimeout(() => process.exit(), 1000);
