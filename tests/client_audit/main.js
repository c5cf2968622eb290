// Records what clients send and receive during faults, and checks the record. README.md has the usage.
import assert from "node:assert/strict";
import fs from "node:fs";
import { parseArgs } from "node:util";
import v8 from "node:v8";
import { parseInteger } from "../audit/support.js";
import { expectEqual } from "../system/reproductions/harness/index.js";
import { checkRecord } from "./checker.js";
import { FAULT_NAMES } from "./faults.js";
import { Recorder } from "./recorder.js";

const { values: options } = parseArgs({ args: process.argv.slice(3), options: {
  "shard-counts": { type: "string", default: "1,4,2,4" },
  seed: { type: "string", default: "1" },
  "player-count": { type: "string", default: "36" },
  "notice-batches": { type: "string", default: "0" },
  faults: { type: "string", default: FAULT_NAMES.join() },
  "later-fault-count": { type: "string", default: "3" },
  "fault-free-seconds": { type: "string", default: "8" },
  output: { type: "string" },
  input: { type: "string" },
} });
const getInteger = (name, minimum, maximum) => parseInteger(name, options[name], minimum, maximum);
const settings = {
  shardCounts: options["shard-counts"].split(",").map((text) => parseInteger("shard-counts", text, 1, 16)),
  seed: getInteger("seed", 0, 999_999),
  playerCount: getInteger("player-count", 12, 100),
  noticeBatchCount: getInteger("notice-batches", 0, 1000),
  faultNames: options.faults.split(","),
  laterFaultCount: getInteger("later-fault-count", 0, 100),
  faultFreeDurationMs: 1000 * getInteger("fault-free-seconds", 0, 3600),
};
assert.ok(settings.shardCounts.length > 1, `--shard-counts is "${options["shard-counts"]}"; expected at least two counts, since each run has a restore`);
for (const name of settings.faultNames) assert.ok(FAULT_NAMES.includes(name), `--faults has "${name}"; expected some of ${FAULT_NAMES}`);

const record = options.input ? v8.deserialize(fs.readFileSync(options.input)) : await new Recorder(settings).recordRun();
if (options.output) fs.writeFileSync(options.output, v8.serialize(record));
expectEqual("the verdict", checkRecord(record), { violatedChecks: [], ineffectiveChecks: [] });
