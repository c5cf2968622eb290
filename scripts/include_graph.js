// The dependencies between the directories of the C++ sources, as their #include lines show them.
import fs from "node:fs";
import path from "node:path";

/** @typedef {Map<string, Map<string, string>>} Graph By directory and dependency: one example of an include. */

/**
 * @param {string} directory
 * @returns {string[]}
 */
export function listSources(directory) {
  return fs.readdirSync(directory, { withFileTypes: true }).flatMap((entry) => {
    const entryPath = path.join(directory, entry.name);
    if (entry.isDirectory()) return entry.name === "node_modules" ? [] : listSources(entryPath);
    return /\.(cpp|h)$/.test(entry.name) ? [entryPath] : [];
  });
}

/**
 * @param {string[]} directories Relative to the working directory, which is the project's root.
 * @returns {Graph}
 */
export function readIncludeGraph(directories) {
  /** @type {Graph} */
  const graph = new Map();
  for (const file of directories.flatMap(listSources)) {
    const directory = path.dirname(file);
    const dependencies = graph.get(directory) ?? new Map();
    graph.set(directory, dependencies);
    for (const [, name] of fs.readFileSync(file, "utf8").matchAll(/^#include "(.*)"/gm)) {
      const header = [directory, "src", ".", "sdk/cpp"]
        .map((base) => path.join(base, name.replace(/\.pb\.h$/, ".proto")))
        .find((candidate) => fs.existsSync(candidate));
      if (header && path.dirname(header) !== directory) dependencies.set(path.dirname(header), `${file} includes ${name}`);
    }
  }
  return graph;
}

/**
 * @param {Graph} graph
 * @returns {string[][]} The includes that form each cycle that a depth-first search finds.
 */
export function findCycles(graph) {
  /** @type {string[][]} */
  const cycles = [];
  const visitedDirectories = new Set();
  /** @type {(directory: string, ancestors: string[], includes: string[]) => void} */
  const visitDirectory = (directory, ancestors, includes) => {
    if (ancestors.includes(directory)) cycles.push(includes.slice(ancestors.indexOf(directory)));
    if (visitedDirectories.has(directory)) return;
    visitedDirectories.add(directory);
    for (const [dependency, include] of graph.get(directory) ?? []) {
      visitDirectory(dependency, [...ancestors, directory], [...includes, include]);
    }
  };
  for (const directory of graph.keys()) visitDirectory(directory, [], []);
  return cycles;
}
