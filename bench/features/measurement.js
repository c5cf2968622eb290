// Prints the wall time and the CPU time of an operation. The scripts of this directory take a scale, by default 1.
import fs from "node:fs";
import { requireCommand } from "../../tests/system/reproductions/harness/index.js";

export const SCALE = Number(process.argv[2] ?? 1);
const CLOCK_TICK_S = 0.01;
const STAT_FIELD_INDEXES = { own: 11, children: 13 }; // Of utime and cutime, counted after the process's name.

function readCpuTimeS(processId, scope) {
  const fields = fs.readFileSync(`/proc/${processId}/stat`, "utf8").split(") ")[1].split(" ");
  const index = STAT_FIELD_INDEXES[scope];
  return (Number(fields[index]) + Number(fields[index + 1])) * CLOCK_TICK_S;
}

// Without `cluster` no server runs. The caller's time includes the commands that have exited.
function sampleTimes(cluster) {
  const names = [...(cluster?.commandLines.keys() ?? [])].filter((name) => cluster.isRunning(name));
  const sumTimes = (pattern) =>
    names.filter((name) => pattern.test(name)).reduce((sum, name) => sum + readCpuTimeS(cluster.getProcessId(name), "own"), 0);
  return {
    wall: performance.now() / 1000,
    caller: readCpuTimeS("self", "own") + readCpuTimeS("self", "children"),
    replicas: sumTimes(/^replica/),
    nodes: sumTimes(/^node/),
    gateways: sumTimes(/^gateway/),
    console: sumTimes(/^console/),
  };
}

// Returns the result of `runOperation`.
export async function measureOperation(cluster, description, runOperation) {
  const start = sampleTimes(cluster);
  const result = await runOperation();
  const end = sampleTimes(cluster);
  console.log(description.padEnd(64), Object.keys(end).map((name) => `${name} ${(end[name] - start[name]).toFixed(2).padStart(6)}`).join("  "));
  return result;
}

export const measureCommand = (cluster, description, ...commandLine) =>
  measureOperation(cluster, description, () => requireCommand(...commandLine));

export const makeArray = (length, makeElement) => Array.from({ length }, (_, index) => makeElement(index));
