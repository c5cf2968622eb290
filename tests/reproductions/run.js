// Usage: run.js SCRIPT [--expect-failure] [--control] [VARIANT]. README.md has the exit codes.
import { pathToFileURL } from "node:url";
import { BrokenPromiseError, getExpectationCount } from "./harness/expectations.js";

const expectsFailure = process.argv.includes("--expect-failure");

function exitWithError(error) {
  if (!(error instanceof BrokenPromiseError)) {
    console.error("setup error:", error);
    process.exit(2);
  }
  console.log(`${expectsFailure ? "fails as expected" : "FAILS"}: ${error.message}`);
  process.exit(expectsFailure ? 0 : 1);
}

process.on("uncaughtException", exitWithError);
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, exitWithError);
await import(pathToFileURL(process.argv[2]));
if (getExpectationCount() === 0) throw new Error("the script has checked no expectation");
console.log(expectsFailure ? "the bug did not show; if it is fixed, move the script to fixed/" : "passes");
process.exit(expectsFailure ? 1 : 0);
