// Usage: run.js SCRIPT [--expect-failure] [--control] [VARIANT]. README.md has the exit codes.
import { pathToFileURL } from "node:url";
import { cleanupCallbacks } from "./harness/cleanup.js";
import { BrokenPromiseError, getExpectationCount } from "./harness/expectations.js";

const expectsFailure = process.argv.includes("--expect-failure");
let isExiting = false;

async function cleanUpAndExit(exitCode) {
  isExiting = true;
  await Promise.allSettled(cleanupCallbacks.map((callback) => callback()));
  process.exit(exitCode);
}

function exitWithError(error) {
  if (isExiting) return; // The cleanup makes pending operations fail.
  if (!(error instanceof BrokenPromiseError)) {
    console.error("setup error:", error);
    return cleanUpAndExit(2);
  }
  console.log(`${expectsFailure ? "fails as expected" : "FAILS"}: ${error.message}`);
  return cleanUpAndExit(expectsFailure ? 0 : 1);
}

process.on("uncaughtException", exitWithError);
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, exitWithError);
await import(pathToFileURL(process.argv[2]));
if (getExpectationCount() === 0) throw new Error("the script has checked no expectation");
console.log(expectsFailure ? "the bug did not show; if it is fixed, move the script to fixed/" : "passes");
await cleanUpAndExit(expectsFailure ? 1 : 0);
