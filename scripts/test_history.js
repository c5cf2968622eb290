// The results of the latest test runs in all of this user's checkouts.
import fs from "node:fs";
import path from "node:path";
import { createCacheDirectory } from "./cache_directory.js";

/** @typedef {{name: string, status: "passed" | "failed" | "skipped", durationS: number}} TestResult */
/** @typedef {{runCount: number, failureCount: number, maxDurationS: number}} TestRecord The duration is of passing runs. */

const MAX_FILE_COUNT = 300;
const directory = createCacheDirectory("test_history");

/** @type {() => string[]} Oldest first. */
const listFiles = () =>
  fs
    .readdirSync(directory)
    .filter((name) => name.endsWith(".json"))
    .sort()
    .map((name) => path.join(directory, name));

/** @param {TestResult[]} results */
export function recordResults(results) {
  const file = path.join(directory, `${new Date().toISOString()}-${process.pid}`);
  fs.writeFileSync(file, JSON.stringify(results));
  fs.renameSync(file, `${file}.json`);
  // The margin keeps the files that a concurrent readHistory has listed.
  for (const oldFile of listFiles().slice(0, -2 * MAX_FILE_COUNT)) fs.rmSync(oldFile, { force: true });
}

/** @returns {Map<string, TestRecord>} By name. */
export function readHistory() {
  /** @type {Map<string, TestRecord>} */
  const records = new Map();
  for (const file of listFiles().slice(-MAX_FILE_COUNT)) {
    for (const { name, status, durationS } of JSON.parse(fs.readFileSync(file, "utf8"))) {
      if (status === "skipped") continue;
      const record = records.get(name) ?? { runCount: 0, failureCount: 0, maxDurationS: 0 };
      records.set(name, record);
      ++record.runCount;
      if (status === "failed") ++record.failureCount;
      else record.maxDurationS = Math.max(record.maxDurationS, durationS);
    }
  }
  return records;
}

/** @type {(name: string, record: TestRecord) => string} */
export const describeFailureRate = (name, record) => `${name}: failed in ${record.failureCount} of ${record.runCount} runs`;
