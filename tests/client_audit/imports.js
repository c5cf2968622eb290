// Imports that are interrupted, repeated and run concurrently. The record has an entry of `imports` for each file.
import { execFile } from "node:child_process";
import { sleep, waitUntil } from "../audit/support.js";
import { EXECUTABLE, ProxyGroup, runCommand } from "../system/reproductions/harness/index.js";
import { OUTPOSTS_M } from "./world.js";

export const IMPORT = { characterCount: 40, carCount: 8, entryCount: 1200, balance: 7, coinCount: 3 };
export const formatAccount = (batch, number) => `imported_${batch}_${number % IMPORT.characterCount}`;

const INTERVAL_MS = 20_000;
const LINK_DELAY_MS = 20; // Separates the importer's records, so that a kill falls between two.
const COMPLETION_TIMEOUT_MS = 120_000;

function makeFile(batch) {
  const makeRows = (count, makeRow) => Array.from({ length: count }, (_, number) => makeRow(number, `${batch}_${number}`));
  const coins = { type: "coin", quantity: IMPORT.coinCount };
  return [
    ...makeRows(IMPORT.entryCount, (number, id) => ({ type: "entry", id, fields: { batch, number, owner: formatAccount(batch, number), padding: "x".repeat(1000) } })),
    ...makeRows(IMPORT.characterCount, (number) => ({ type: "character", account: formatAccount(batch, number), balance: IMPORT.balance, items: [coins] })),
    ...makeRows(IMPORT.carCount, (number, id) => ({ type: "car", id, position_m: OUTPOSTS_M[number % OUTPOSTS_M.length], fields: { batch, number } })),
    ...makeRows(IMPORT.carCount, (_, id) => ({ ...coins, holder: `car:${id}` })),
  ].map((row) => JSON.stringify(row)).join("\n");
}

// Returns the importer's arguments.
function writeFile(cluster, batch) {
  cluster.writeFiles({ [`import_${batch}.jsonl`]: makeFile(batch) });
  return ["import", cluster.directory, `${cluster.directory}/import_${batch}.jsonl`];
}

// Repeats the command until it succeeds.
export function completeImport(cluster, entry) {
  const commandLine = writeFile(cluster, entry.batch);
  return waitUntil(`import ${entry.batch} succeeds`, async () => {
    const { exitCode, stderr } = await runCommand(...commandLine);
    if (exitCode !== 0) entry.errors.push(stderr.trim());
    return exitCode === 0;
  }, COMPLETION_TIMEOUT_MS);
}

// Kills the importer after ever longer times, until it has created a row.
async function interruptImport(cluster, proxies, entry) {
  const commandLine = writeFile(cluster, entry.batch);
  const access = ["--replicas", proxies.addresses.join(), "--credentials", `${cluster.directory}/credentials/administrator`];
  for (let timeout = 100; !entry.interruptedRowCount; timeout = Math.ceil(1.1 * timeout)) {
    await new Promise((resolve) => execFile(EXECUTABLE, [...commandLine, ...access], { timeout, killSignal: "SIGKILL" }, resolve));
    const { stdout } = await runCommand(...commandLine, "--dry-run");
    entry.interruptedRowCount = Number(/an earlier import has created.*: (\d+)/.exec(stdout)?.[1] ?? 0);
  }
}

// After each import, the resident `reader` deletes entry 0, which a further repetition must not create again.
export async function runImports(cluster, record, reader, isRunning) {
  const proxies = await ProxyGroup.start(cluster.getShardAddresses(0));
  proxies.setDelay(LINK_DELAY_MS);
  do {
    const entry = { batch: record.imports.length, cityIndex: record.cities.length - 1, errors: [] };
    record.imports.push(entry);
    await interruptImport(cluster, proxies, entry);
    await Promise.all([completeImport(cluster, entry), completeImport(cluster, entry)]);
    entry.queriedCount = await reader.repeatAction("delete_entry", { batch: entry.batch, number: 0 });
    await completeImport(cluster, entry);
    for (const endTime = performance.now() + INTERVAL_MS; isRunning() && performance.now() < endTime;) await sleep(100);
  } while (isRunning());
}
