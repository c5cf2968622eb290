// Usage: run.js SCRIPT [--expect-failure] [--control] [VARIANT]. README.md has the exit codes.
import { spawnSync } from "node:child_process";
import { pathToFileURL } from "node:url";
import { cleanupCallbacks } from "./harness/cleanup.js";
import { BrokenPromiseError, getExpectationCount } from "./harness/expectations.js";

const expectsFailure = process.argv.includes("--expect-failure");
// One run that misses a race is no evidence of a fix.
const MAX_ATTEMPT_COUNT = 3;
const attemptNumber = Number(process.env.REPRODUCTION_ATTEMPT ?? 1);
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
if (expectsFailure && attemptNumber < MAX_ATTEMPT_COUNT) {
  console.log(`the bug did not show in attempt ${attemptNumber} of ${MAX_ATTEMPT_COUNT}`);
  // The earlier listeners end this attempt's processes.
  process.on("exit", () => {
    const env = { ...process.env, REPRODUCTION_ATTEMPT: attemptNumber + 1 };
    process.exitCode = spawnSync(process.execPath, process.argv.slice(1), { stdio: "inherit", env }).status ?? 2;
  });
  await cleanUpAndExit(1);
}
console.log(expectsFailure ? "the bug did not show; if it is fixed, move the script to fixed/" : "passes");
await cleanUpAndExit(expectsFailure ? 1 : 0);
