// Selects tests from the builds of several presets, and describes them as one CTestTestfile.cmake, so that one ctest
// process schedules them all.
import { execFileSync } from "node:child_process";
import path from "node:path";

/** @typedef {"timing" | "system" | "deterministic"} TestClass */
/** @typedef {{name: string, preset: string, command: string[], properties: Record<string, any>}} Test */

// No test of these directories waits for the wall clock, so none fails for lack of CPU time.
const DETERMINISTIC_LABELS = new Set([
  ...["authority", "checker", "coordinator", "core", "districts", "fuzz", "game", "gateway", "import", "index", "log"],
  ...["login", "physics", "protocol", "raft", "script", "shard", "simulation", "simulator"],
]);
// The release build runs every seed, and an instrumented build is about ten times slower.
const INSTRUMENTED_SEED_COUNTS = { NIMBARA_SEED_COUNT: 10, NIMBARA_RAFT_SEED_COUNT: 10 };
const LONG_TEST_DURATION_S = 60;
// An idle-priority test may wait for a CPU most of the time, so its TIMEOUT limits its CPU time instead.
const IDLE_TIMEOUT_FACTOR = 4;

/**
 * @param {string} preset
 * @param {string[]} selectors Labels, which name test directories, and paths of reproductions. None selects all tests.
 * @returns {Test[]}
 */
export function listTests(preset, selectors) {
  const options = { encoding: "utf8", maxBuffer: 2 ** 28 };
  const listing = JSON.parse(execFileSync("ctest", ["--show-only=json-v1"], { ...options, cwd: `build/${preset}` }));
  /** @type {Test[]} */
  const tests = listing.tests.map(({ name, command, properties = [] }) => ({
    name,
    preset,
    command: command ?? [`${name}: the executable is missing`],
    properties: { LABELS: [], ...Object.fromEntries(properties.map(({ name, value }) => [name, value])) },
  }));
  if (tests.length === 0) throw new Error(`build/${preset} has no test`);
  if (selectors.length === 0) return tests;
  const selectedTests = selectors.flatMap((selector) => {
    const matches = tests.filter(({ command, properties }) =>
      selector.includes("/")
        ? command.some((argument) => argument.startsWith(path.resolve(selector)))
        : properties.LABELS.includes(selector),
    );
    if (matches.length === 0) throw new Error(`build/${preset} has no test that matches "${selector}"`);
    return matches;
  });
  return [...new Set(selectedTests)];
}

/** @type {(test: Test) => TestClass} */
export function getClass({ properties: { LABELS } }) {
  if (LABELS.includes("timing")) return "timing";
  return LABELS.some((label) => DETERMINISTIC_LABELS.has(label)) ? "deterministic" : "system";
}

/**
 * It omits GoogleTest's description of a parameter, which may contain an address.
 * @type {(test: Test) => string}
 */
export const getQualifiedName = ({ preset, name, properties }) =>
  `${preset}/${properties.LABELS.find((label) => label !== "timing")}/${name.replace(/ +# GetParam.*/, "")}`;

/**
 * A test gets three cores for each of its PROCESSORS if it has a time limit, and otherwise two. The reproductions wait
 * for half of their time, and a deterministic test needs no spare core, so these get one.
 * @type {(test: Test) => number}
 */
function countCores(test) {
  const { LABELS, PROCESSORS = 1 } = test.properties;
  if (getClass(test) === "timing") return 3 * PROCESSORS;
  return LABELS.includes("reproductions") || getClass(test) === "deterministic" ? PROCESSORS : 2 * PROCESSORS;
}

/**
 * Long tests start first. The others start in the order of their core counts, because ctest gives each free core to
 * the first test that fits, so that large tests would otherwise remain to the end.
 * @type {(test: Test, recordedDurationS: number | undefined) => number}
 */
function computeCost(test, recordedDurationS) {
  const declaredDurationS = (test.properties.COST || 1) * (test.preset === "release" ? 1 : 5);
  const durationS = Math.max(declaredDurationS, recordedDurationS ?? 0);
  const rank = durationS >= LONG_TEST_DURATION_S ? 100 : countCores(test);
  return rank * LONG_TEST_DURATION_S + durationS;
}

/** @type {(value: unknown) => string} A CMake bracket argument. */
const quote = (value) => `[=====[${[value].flat().join(";")}]=====]`;

/**
 * @param {Test} test
 * @param {number | undefined} recordedDurationS
 * @returns {string} Its commands in a CTestTestfile.cmake.
 */
export function formatTest(test, recordedDurationS) {
  const properties = { ...test.properties, PROCESSORS: countCores(test), COST: computeCost(test, recordedDurationS) };
  // The labels would only lengthen the report, and stages.mk orders each recording before its check.
  for (const name of ["LABELS", "FIXTURES_SETUP", "FIXTURES_REQUIRED", "DEPENDS"]) delete properties[name];
  // A test may not expect a second instance of itself.
  properties.RESOURCE_LOCK = [properties.RESOURCE_LOCK ?? [], getClass(test) === "deterministic" ? [] : test.name].flat();
  if (test.preset !== "release") {
    const variables = Object.entries(INSTRUMENTED_SEED_COUNTS).map(([name, count]) => `${name}=${process.env[name] ?? count}`);
    properties.ENVIRONMENT = [...variables, ...(properties.ENVIRONMENT ?? [])];
  }
  let command = test.command;
  if (getClass(test) === "deterministic" && properties.TIMEOUT) {
    command = ["prlimit", `--cpu=${properties.TIMEOUT}`, ...command];
    properties.TIMEOUT *= IDLE_TIMEOUT_FACTOR;
  }
  const name = quote(getQualifiedName(test));
  const propertyList = Object.entries(properties).map(([key, value]) => `${key} ${quote(value)}`);
  return `add_test(${name} ${command.map(quote).join(" ")})\nset_tests_properties(${name} PROPERTIES ${propertyList.join(" ")})\n`;
}
