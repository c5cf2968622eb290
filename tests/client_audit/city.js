// Starts, exports and restores the audited city.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { Cluster, allocateAddress, requireCommand } from "../system/reproductions/harness/index.js";
import { addLinkProxies } from "./faults.js";

const GATEWAY_COUNT = 2;
const MARK_PATTERN = /PERSONAL_\d+_[a-z]{4}|subject_\d+_/g;
const EXPORT_QUERIES = {
  totals: `SELECT (SELECT SUM(balance) FROM objects) + (SELECT TOTAL(balance) FROM messages) AS cash,
    (SELECT TOTAL(quantity) FROM objects WHERE type = 'parcel') AS parcelCount, (SELECT COUNT(*) FROM objects WHERE type = 'letter') AS letterCount`,
  hits: "SELECT weapon, target, health FROM fields_hit",
  messageTargets: "SELECT CAST(target AS TEXT) AS target FROM messages",
  entries: "SELECT batch, fields_entry.number, account FROM fields_entry LEFT JOIN characters ON characters.id = owner",
  cars: "SELECT batch, number, (SELECT SUM(quantity) FROM objects WHERE holder = car.id) AS coinCount FROM fields_car AS car",
  characters: `SELECT account, balance, (SELECT SUM(quantity) FROM objects AS item WHERE item.holder = id_of_character) AS coinCount
    FROM (SELECT id AS id_of_character, account, balance FROM characters JOIN objects USING (id)) WHERE account GLOB 'imported_*'`,
};

const getNodeCount = (shardCount) => Math.max(4, 2 * shardCount);

async function configureProcesses(cluster, noticeBatchCount) {
  cluster.links = await addLinkProxies(cluster);
  for (const [name, commandLine] of cluster.commandLines) {
    if (commandLine[0] === "gateway") commandLine.splice(commandLine.indexOf("--threads"), 2, "--threads", 4);
    if (commandLine[0] === "simulate") commandLine.push("--notice-batches", noticeBatchCount);
    if (commandLine[0] !== "log") continue;
    commandLine.push("--split-player-count", 8, "--merge-player-count", 4, "--checkpoint-interval", 2 ** 21);
    commandLine.push("--archive-directory", `${cluster.directory}/archive/${name}`);
  }
}

export function startCity(shardCount, noticeBatchCount, files) {
  return Cluster.start({ shardCount, nodeCount: getNodeCount(shardCount), gatewayCount: GATEWAY_COUNT, hasConsole: true, files,
    configureProcesses: (cluster) => configureProcesses(cluster, noticeBatchCount) });
}

// Returns a cluster whose processes have not started.
export async function restoreCity(formerCluster, backupPath, shardCount, noticeBatchCount) {
  const cluster = new Cluster();
  cluster.replicas = Array.from({ length: 3 * shardCount }, allocateAddress);
  cluster.gateways = Array.from({ length: GATEWAY_COUNT }, () => `ws://${allocateAddress()}`);
  cluster.consoleAddress = allocateAddress();
  await requireCommand("restore", backupPath, cluster.directory, "--shard-count", shardCount, "--replicas", cluster.replicas, "--gateways", cluster.gateways,
    "--erasures", `${formerCluster.directory}/erasures.txt`);
  cluster.defineProcesses({ shardCount, nodeCount: getNodeCount(shardCount), hasConsole: true });
  await configureProcesses(cluster, noticeBatchCount);
  return cluster;
}

function findMarks(filePath) {
  return [...new Set(fs.readFileSync(filePath, "latin1").match(MARK_PATTERN))];
}

// Returns the rows of each of EXPORT_QUERIES, and the personal data in the file's bytes.
export async function exportCity(cluster) {
  const filePath = `${cluster.directory}/export.sqlite`;
  const startTime = performance.now();
  await requireCommand("export", cluster.directory, "--output", filePath);
  const runQuery = (query) => JSON.parse(execFileSync("sqlite3", ["-json", filePath, query], { encoding: "utf8", maxBuffer: Infinity }) || "[]");
  const tables = Object.fromEntries(Object.entries(EXPORT_QUERIES).map(([name, query]) => [name, runQuery(query)]));
  const marks = findMarks(filePath);
  fs.rmSync(filePath);
  return { startTime, ...tables, marks };
}

// Returns the personal data in each file of the stopped console.
export function scanConsoleFiles({ directory }) {
  const names = ["history", "console"].flatMap((parent) => fs.readdirSync(`${directory}/${parent}`).map((name) => `${parent}/${name}`));
  return { startTime: performance.now(), marksByFile: Object.fromEntries(names.map((name) => [name, findMarks(`${directory}/${name}`)])) };
}
