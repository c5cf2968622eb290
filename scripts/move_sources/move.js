// Usage: node scripts/move_sources/move.js, in the root of a clean checkout while no other branch is open.
// Moves the files to the layout of layout.js, deletes this directory, and stages the result. Behaviour stays the same.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { replaceText, writeBuildFiles } from "./build_files.js";
import { getDestination } from "./layout.js";
import { rewritePaths } from "./paths.js";

/** @type {(program: string, ...programArguments: string[]) => string} */
const runCommand = (program, ...programArguments) => execFileSync(program, programArguments, { encoding: "utf8" });

if (runCommand("git", "status", "--porcelain") !== "") throw new Error("the checkout has uncommitted changes");
runCommand("git", "rm", "-rq", "scripts/move_sources");
const files = runCommand("git", "ls-files").trim().split("\n");

for (const file of files) {
  const bytes = fs.readFileSync(file);
  if (bytes.includes(0) || file.endsWith("package-lock.json")) continue;
  let text = rewritePaths(file, bytes.toString("latin1"));
  if (file.endsWith("CMakeLists.txt")) text = text.replace(/\bnimbara_bench\b/g, "nimbara_bench_remote");
  fs.writeFileSync(file, text, "latin1");
}
for (const file of files) {
  fs.mkdirSync(path.dirname(getDestination(file)), { recursive: true });
  fs.renameSync(file, getDestination(file));
}
runCommand("find", "src", "bench", "tests", "-type", "d", "-empty", "-delete");

writeBuildFiles();
replaceText(".clang-tidy", "|bench|", "|tools|bench|");
replaceText(".ci/run", "cut -d / -f 2", "xargs dirname | xargs basename -a");
replaceText("scripts/lint.sh", 'echo "ShellCheck"', 'echo "Include cycles"\nnode scripts/check_includes.js src sdk tools bench || exit_code=1\n\n$&');
runCommand("clang-format", "-i", ...files.filter((file) => /\.(cpp|h)$/.test(file)).map(getDestination));
runCommand("git", "add", "--all");
runCommand("node", "scripts/check_includes.js", "src", "sdk", "tools", "bench");
