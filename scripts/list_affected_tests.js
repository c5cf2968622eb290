// Usage, in the project's root: node list_affected_tests.js CHANGED_FILE...
// Prints the value of TESTS for `make affected`: the in-process test directories that depend on the directory of a
// changed file, the other test directories that contain one or test its component, and the changed reproductions.
import fs from "node:fs";
import path from "node:path";
import { readIncludeGraph } from "./include_graph.js";

// What no #include line shows.
const SELECTORS_BY_PATTERN = [
  [/^src\/cli\//, "docs"],
  [/^examples\//, "world_test"],
  [/^sdk\/lua\//, "script"],
  [/^sdk\/typescript\//, "typescript"],
  [/^sdk\/c\//, "sdk"],
  [/^web\/console\//, "console"],
  [/^web\/play\//, "play"],
  [/^packaging\//, "package"],
];
const graph = readIncludeGraph(["src", "sdk/c", "sdk/cpp", "tools", "tests"]);
const inProcessDirectories = [...fs.readdirSync("tests/unit").map((name) => `tests/unit/${name}`), "tests/fuzz", "tests/simulator"].filter(
  (directory) => graph.has(directory),
);

/** @type {(directory: string) => Set<string>} It and all that it includes, directly or indirectly. */
function collectDependencies(directory) {
  const directories = new Set([directory]);
  for (const dependent of directories) for (const dependency of graph.get(dependent)?.keys() ?? []) directories.add(dependency);
  return directories;
}

/** @type {(file: string) => string} The nearest directory with C++ files that contains `file`, or ".". */
function findSourceDirectory(file) {
  const directory = path.dirname(file);
  return directory === "." || graph.has(directory) ? directory : findSourceDirectory(directory);
}

/** @type {(file: string) => string[]} */
function listSelectors(file) {
  const selectors = SELECTORS_BY_PATTERN.filter(([pattern]) => pattern.test(file)).map(([, selector]) => selector);
  if (file.endsWith(".md")) return ["docs"];
  if (/^tests\/system\/reproductions\/(open|fixed)\/.*\.js$/.test(file)) return fs.existsSync(file) ? [file] : [];
  const testDirectory = /^tests\/(system\/\w+|audit|client_audit)(?=\/)/.exec(file)?.[0];
  if (testDirectory && !testDirectory.endsWith("/reproductions") && fs.existsSync(`${testDirectory}/CMakeLists.txt`)) {
    selectors.push(path.basename(testDirectory));
  }
  // The generated headers of src/protocol have no .h file in the tree.
  const sourceDirectory = file.endsWith(".proto") ? path.dirname(file) : findSourceDirectory(file);
  const changesBuild = /^(cmake\/|CMake)/.test(file);
  for (const directory of inProcessDirectories) {
    if (changesBuild || collectDependencies(directory).has(sourceDirectory)) selectors.push(path.basename(directory));
  }
  return selectors;
}

console.log([...new Set(process.argv.slice(2).flatMap(listSelectors))].sort().join(" "));
