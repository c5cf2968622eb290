// Usage: node check_includes.js DIRECTORY... Fails if directories or subdirectories include each other in a cycle.
import { findCycles, readIncludeGraph } from "./include_graph.js";

for (const includes of findCycles(readIncludeGraph(process.argv.slice(2)))) {
  console.error(`Directories depend on each other in a cycle:\n  ${includes.join("\n  ")}`);
  process.exitCode = 1;
}
