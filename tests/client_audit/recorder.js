// Runs the load and the faults in a series of cities, each of which is restored from a backup of the previous one.
import fs from "node:fs";
import { readCutIndexes } from "../audit/restore_checks.js";
import { Random } from "../audit/support.js";
import { expectEqual, requireCommand, sleep, waitUntil } from "../system/reproductions/harness/index.js";
import { exportCity, restoreCity, scanConsoleFiles, startCity } from "./city.js";
import { eraseSubject, runErasures } from "./erasures.js";
import { delayShardLinks, injectFault } from "./faults.js";
import { completeImport, runImports } from "./imports.js";
import { Intruder } from "./intruder.js";
import { LogReplay } from "./log_replay.js";
import { Player } from "./player.js";
import { runQueueScenario, runVisitors } from "./visitors.js";
import { makeWorldFiles } from "./world.js";

const INTRUDER_ROOMS = [0, 0, 1, 2, 2, 1];
const FAULT_INTERVAL_MS = 2000;
const CUT_LINK_DELAY_MS = 150; // So that the cut has groups, loans and messages in transit.
const DRAIN_TIMEOUT_MS = 120_000;

export class Recorder {
  #editCount = 0;

  constructor(settings) {
    const { seed, playerCount, noticeBatchCount } = settings;
    this.settings = settings;
    this.random = new Random(seed);
    this.record = { seed, playerCount, noticeBatchCount, cities: [], actions: [], sessions: [], faults: [], visits: [], subjects: [], imports: [] };
    this.residents = [];
    const rows = [];
    const cityPlayerCount = playerCount - Math.min(INTRUDER_ROOMS.length, Math.floor(playerCount / 3));
    for (let index = 0; index < playerCount; ++index) {
      const values = [index, new Random(1000 * seed + index), this.record, this.residents];
      this.residents.push(index < cityPlayerCount ? new Player(...values, rows) : new Intruder(...values, INTRUDER_ROOMS[index - cityPlayerCount]));
    }
  }

  async recordRun() {
    const { record, settings, random } = this;
    for (const shardCount of settings.shardCounts) {
      const isFirst = record.cities.length === 0;
      record.cities.push((this.city = { shardCount }));
      this.logReplay = new LogReplay(this.city, this.logReplay);
      if (isFirst) this.cluster = await startCity(shardCount, settings.noticeBatchCount, this.#makeFiles(0));
      else await this.#startRestoredCity();
      await this.#runLoad(isFirst ? settings.faultNames : Array.from({ length: settings.laterFaultCount }, () => random.drawElement(settings.faultNames)));
      await this.#stopCity();
    }
    const formatValue = (_, value) => (typeof value === "bigint" ? String(value) : value);
    return { ...record, actions: JSON.parse(JSON.stringify(record.actions, formatValue)) };
  }

  #makeFiles(editCount) {
    return makeWorldFiles(this.settings.playerCount, (this.#editCount += editCount));
  }

  #printProgress(text) {
    console.log(`${(performance.now() / 1000).toFixed(1)} s, city ${this.record.cities.length - 1}: ${text}`);
  }

  async #startRestoredCity() {
    const { cluster: formerCluster, city, record } = this;
    const cluster = (this.cluster = await restoreCity(formerCluster, this.backupPath, city.shardCount, this.settings.noticeBatchCount));
    if (!process.env.KEEP_DATA) fs.rmSync(formerCluster.directory, { recursive: true });
    await this.logReplay.loadRestoredCity(cluster, [this.lateSubject.mark]);
    cluster.startProcesses([...cluster.commandLines.keys()]);
    await cluster.applyFiles(this.#makeFiles(0));
    await cluster.waitForConsole();
    await completeImport(cluster, record.imports.at(-1));
  }

  async #runLoad(faultNames) {
    const { cluster, city, record, residents, settings } = this;
    const [reader] = residents;
    await Promise.all(residents.map((resident) => resident.logIn(cluster)));
    await (city.restore ? reader.readEveryIndex() : reader.createInitialRows());
    city.startTime = performance.now();
    this.#printProgress("the load starts");
    let isStopping = false;
    const isRunning = () => !isStopping;
    const random = new Random(-settings.seed - record.cities.length);
    const pendingLoads = new Set();
    for (const [name, load] of Object.entries({
      residents: Promise.all(residents.map((resident) => resident.runLoad(isRunning))),
      visitors: runVisitors(cluster, record, random, isRunning),
      erasures: runErasures(cluster, record, random, reader, isRunning),
      imports: runImports(cluster, record, reader, isRunning),
    })) {
      pendingLoads.add(name);
      load.then(() => pendingLoads.delete(name));
    }
    await sleep(settings.faultFreeDurationMs);
    for (const faultName of faultNames) {
      await cluster.saveFiles(this.#makeFiles(1));
      this.#printProgress(faultName);
      record.faults.push(await injectFault(cluster, faultName, this.random));
      await sleep(FAULT_INTERVAL_MS);
    }
    await sleep(settings.faultFreeDurationMs);
    isStopping = true;
    await waitUntil("the loads end", () => pendingLoads.size === 0, DRAIN_TIMEOUT_MS).catch(() => {});
    expectEqual("the list of loads that have not ended", [...pendingLoads], []);
    await Promise.all([runQueueScenario(cluster, record), sleep(2000)]); // The last events arrive.
    for (const { client } of residents) client.abortSession();
    this.#printProgress("the load has ended");
  }

  async #stopCity() {
    const { cluster, city, record } = this;
    city.export = await exportCity(cluster);
    await cluster.saveFiles(this.#makeFiles(3)); // The backup overlaps a migration and an index's filling.
    this.backupPath = `${cluster.directory}/backups/city.backup`;
    fs.mkdirSync(`${cluster.directory}/backups`);
    delayShardLinks(cluster, CUT_LINK_DELAY_MS);
    await sleep(4 * CUT_LINK_DELAY_MS);
    await requireCommand("backup", cluster.directory, "--output", this.backupPath);
    delayShardLinks(cluster, 0);
    // The backup has this subject's data, which only the erasure list keeps out of the next city.
    this.lateSubject = record.subjects.findLast(({ requestTime }) => !requestTime);
    await eraseSubject(cluster, this.lateSubject);
    const cutIndexes = readCutIndexes(this.backupPath);
    const leaderNames = await Promise.all(cutIndexes.map((_, shard) => cluster.findLeaderName(shard)));
    expectEqual("the list of processes that have exited", [...cluster.commandLines.keys()].filter((name) => !cluster.isRunning(name)), []);
    await cluster.stopAllProcesses();
    for (const { proxy } of cluster.links) proxy.close();
    city.consoleFiles = scanConsoleFiles(cluster);
    this.#printProgress("the replay starts");
    await this.logReplay.replayLogs(cluster, leaderNames, cutIndexes, record.sessions.slice(-this.residents.length));
  }
}
