// Usage: node summarize_stages.js DIRECTORY. Prints the time of each stage that run_stage.sh has recorded there, and
// every failure. The last line counts each test, and each other stage as one.
import fs from "node:fs";
import path from "node:path";
import { describeFailureRate, readHistory } from "./test_history.js";

const MAX_LOG_LINE_COUNT = 40;
const directory = process.argv[2];

/** @type {(seconds: number) => string} */
const formatDuration = (seconds) => `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;

/** @param {string} name */
function readStage(name) {
  const prefix = path.join(directory, name);
  // A stage that was killed has only a start time.
  const [startTime, endTime = startTime, exitCode] = fs.readFileSync(`${prefix}.status`, "utf8").split(" ").map(Number);
  /** @type {import("./test_history.js").TestResult[]} */
  const results = fs.existsSync(`${prefix}/results.json`) ? JSON.parse(fs.readFileSync(`${prefix}/results.json`, "utf8")) : [];
  const failedTests = results.filter((result) => result.status === "failed");
  return { name, startTime, endTime, results, failedTests, hasPassed: exitCode === 0 && failedTests.length === 0 };
}

const stages = fs
  .readdirSync(directory)
  .filter((file) => file.endsWith(".status"))
  .map((file) => readStage(path.basename(file, ".status")))
  .sort((left, right) => left.startTime - right.startTime);
const failedStages = stages.filter((stage) => !stage.hasPassed);
const history = readHistory();

for (const { name, failedTests } of failedStages) {
  const log = path.join(directory, `${name}.log`);
  console.log(`\n${name} failed; its output is in ${log}`);
  const lines = fs.readFileSync(log, "utf8").trimEnd().split("\n");
  const errors = lines.filter((line) => /error\b|FAILED|failed on|reported a data race/i.test(line));
  const details =
    failedTests.length > 0
      ? failedTests
          .map((test) => describeFailureRate(test.name, history.get(test.name)))
          .concat(errors.filter((line) => line.includes("reported a data race")))
      : (errors.length > 0 ? errors : lines).slice(-MAX_LOG_LINE_COUNT);
  for (const line of details) console.log(`  ${line}`);
  // ctest prints a failed test's output after its status line. The logs may not outlive the run.
  for (const [index, line] of lines.entries()) {
    if (!/^ *\d+\/\d+ Test +#.*\*\*\*(?!Skipped|Not Run \(Disabled)/.test(line)) continue;
    const endIndex = lines.findIndex((other, otherIndex) => otherIndex > index && /^ *(Start +\d+:|\d+\/\d+ Test +#)/.test(other));
    const output = lines.slice(index + 1, endIndex < 0 ? undefined : endIndex).slice(-MAX_LOG_LINE_COUNT);
    console.log([line, ...output].join("\n    "));
  }
}

/** @type {(name: string, start: string, duration: string, result: string) => void} */
const printRow = (name, start, duration, result) =>
  console.log(`${name.padEnd(20)}${start.padStart(7)}${duration.padStart(10)}  ${result}`);
console.log();
printRow("Stage", "Start", "Duration", "Result");
for (const { name, startTime, endTime, results, hasPassed } of stages) {
  const result = `${hasPassed ? "passed" : "FAILED"}${name.startsWith("test-") ? ` (${results.length} tests)` : ""}`;
  printRow(name, formatDuration(startTime - stages[0].startTime), formatDuration(endTime - startTime), result);
}

const statuses = stages.flatMap(({ name, results, failedTests, hasPassed }) => {
  const testStatuses = results.map((result) => result.status);
  if (hasPassed) return name.startsWith("test-") ? testStatuses : ["passed"];
  return failedTests.length > 0 ? testStatuses : [...testStatuses, "failed"];
});
/** @type {(status: string) => number} */
const countStatus = (status) => statuses.filter((other) => other === status).length;
console.log(`\n${countStatus("passed")} passed, ${countStatus("failed")} failed, ${countStatus("skipped")} skipped`);
process.exitCode = stages.length > 0 && failedStages.length === 0 ? 0 : 1;
