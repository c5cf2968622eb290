// Usage, in the project's root: node run_tests.js OUTPUT_DIRECTORY CLASS CORE_COUNT PRESET:[SELECTOR,...]...
// Runs the selected tests of one class (test_plan.js), writes OUTPUT_DIRECTORY/results.json, and adds the results to
// the history. It also fails if any process has reported a data race, since a test may expect the end of a server, or
// may not notice it.
import { spawnSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { readHistory, recordResults } from "./test_history.js";
import { formatTest, getClass, getQualifiedName, listTests } from "./test_plan.js";

const [outputDirectory, testClass, coreCount, ...selections] = process.argv.slice(2);
const reportDirectory = path.resolve(outputDirectory, "race_reports");

/** @returns {number | null} The exit code. */
function runCtest() {
  const suppressions = path.resolve("tests/support/tsan_suppressions.txt");
  const env = { ...process.env, TSAN_OPTIONS: `halt_on_error=1:log_path='${reportDirectory}/process':suppressions='${suppressions}'` };
  // The timing tests take three cores each, so their total is rounded to a multiple of three.
  const parallelism = testClass === "timing" ? 3 * Math.ceil(coreCount / 3) : 2 * Math.ceil(coreCount / 2);
  const command = ["ctest", "--output-on-failure", "--output-junit", "results.xml", "--parallel", String(parallelism)];
  if (testClass === "timing") command.unshift(path.resolve("scripts/with_job_slot.sh"), "--count", coreCount);
  return spawnSync(command[0], command.slice(1), { cwd: outputDirectory, env, stdio: "inherit" }).status;
}

/**
 * @param {string[]} names A test that the report lacks has failed.
 * @returns {import("./test_history.js").TestResult[]}
 */
function readResults(names) {
  const report = fs.readFileSync(`${outputDirectory}/results.xml`, "utf8");
  const entities = { "&amp;": "&", "&lt;": "<", "&gt;": ">", "&quot;": '"', "&apos;": "'" };
  const pattern = /<testcase name="([^"]*)" [^>]*time="([^"]*)" status="(\w+)">\s*(<skipped message="SKIP_)?/g;
  const results = new Map();
  for (const [, escapedName, durationS, status, skipMessage] of report.matchAll(pattern)) {
    const isSkipped = skipMessage !== undefined || status === "disabled";
    results.set(escapedName.replace(/&\w+;/g, (entity) => entities[entity]), {
      status: status === "run" ? "passed" : isSkipped ? "skipped" : "failed",
      durationS: Number(durationS),
    });
  }
  return names.map((name) => ({ name, status: "failed", durationS: 0, ...results.get(name) }));
}

const tests = selections
  .map((selection) => selection.split(":"))
  .flatMap(([preset, selectors]) => listTests(preset, selectors.split(",").filter(Boolean)))
  .filter((test) => getClass(test) === testClass);
if (tests.length > 0) {
  fs.mkdirSync(reportDirectory, { recursive: true });
  const history = readHistory();
  const definitions = tests.map((test) => formatTest(test, history.get(getQualifiedName(test))?.maxDurationS));
  fs.writeFileSync(`${outputDirectory}/CTestTestfile.cmake`, definitions.join(""));
  process.exitCode = runCtest() === 0 ? 0 : 1;

  const results = readResults(tests.map(getQualifiedName));
  fs.writeFileSync(`${outputDirectory}/results.json`, JSON.stringify(results));
  recordResults(results);
  for (const name of fs.readdirSync(reportDirectory)) {
    const file = path.join(reportDirectory, name);
    console.log(`${fs.readFileSync(file, "utf8")}\nA process reported a data race: ${file}`);
    process.exitCode = 1;
  }
}
