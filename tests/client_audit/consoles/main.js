// Audits two consoles whose machines fail. ../README.md has the usage.
import assert from "node:assert/strict";
import { parseArgs } from "node:util";
import { parseInteger } from "../../audit/support.js";
import { expectEqual } from "../../system/reproductions/harness/index.js";
import { CHECKS } from "./checks.js";
import { FAULT_NAMES, Recorder } from "./recorder.js";

const { values: options } = parseArgs({ args: process.argv.slice(3), options: {
  seed: { type: "string", default: "1" },
  faults: { type: "string", default: FAULT_NAMES.join() },
} });
const settings = { seed: parseInteger("seed", options.seed, 0, 999_999), faultNames: options.faults.split(",") };
for (const name of settings.faultNames) assert.ok(FAULT_NAMES.includes(name), `--faults has "${name}"; expected some of ${FAULT_NAMES}`);

const record = await new Recorder(settings).recordRun();
for (const { faultName, takeoverMs } of record.faults) console.log(`${faultName}: the next order is confirmed after ${(takeoverMs / 1000).toFixed(1)} s`);
console.log(`${new Set(record.responses.map(({ key }) => key)).size} orders in ${record.responses.length} requests, ${record.notes.length} other events`);
const verdict = { violatedChecks: [], ineffectiveChecks: [] };
for (const [name, { listViolations, corruptRecord }] of Object.entries(CHECKS)) {
  const violations = listViolations(record);
  if (violations.length > 0) {
    console.log(`WRONG ${name}: ${violations.length}, first ${JSON.stringify(violations.slice(0, 5))}`);
    verdict.violatedChecks.push(name);
  }
  const corrupted = structuredClone(record);
  corruptRecord(corrupted);
  if (listViolations(corrupted).length <= violations.length) verdict.ineffectiveChecks.push(name);
}
expectEqual("the verdict", verdict, { violatedChecks: [], ineffectiveChecks: [] });
