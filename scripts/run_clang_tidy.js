// Usage, in the project's root: node run_clang_tidy.js BUILD_DIRECTORY JOB_COUNT FILE...
// Runs clang-tidy on each file, unless it has passed in any checkout with the same inputs: the version, the
// configuration, the compile commands and the contents of every included file.
import { execFile, execFileSync, spawnSync } from "node:child_process";
import { createHash } from "node:crypto";
import fs from "node:fs";
import path from "node:path";
import { promisify } from "node:util";
import { createCacheDirectory } from "./cache_directory.js";

const CLANG_TIDY = "clang-tidy-22";
const MAX_UNUSED_ENTRY_AGE_MS = 30 * 24 * 3600 * 1000;
const [buildDirectory, jobCount, ...fileArguments] = process.argv.slice(2);
const files = fileArguments.map((file) => path.resolve(file));
const cacheDirectory = createCacheDirectory("clang_tidy");
/** @type {{file: string, command: string}[]} */
const commands = JSON.parse(fs.readFileSync(`${buildDirectory}/compile_commands.json`, "utf8")).filter(({ file }) =>
  files.includes(file),
);

/** @type {(data: string | Buffer) => string} */
const computeHash = (data) => createHash("sha256").update(data).digest("hex");

/** @returns {Map<string, string[]>} By source: itself and all that it includes. It lacks those that fail to preprocess. */
function scanDependencies() {
  const database = `${buildDirectory}/scanned_commands.json`;
  fs.writeFileSync(database, JSON.stringify(commands));
  const scan = spawnSync("clang-scan-deps-22", [`-compilation-database=${database}`, "-format=experimental-full", "-j", jobCount], {
    encoding: "utf8",
    maxBuffer: 2 ** 30,
  });
  if (scan.error) throw scan.error;
  const dependencies = new Map();
  if (scan.status !== 0) {
    console.log(`clang-scan-deps failed, so no result is cached:\n${scan.stderr}`);
    return dependencies;
  }
  for (const unit of JSON.parse(scan.stdout)["translation-units"]) {
    for (const { "input-file": file, "file-deps": paths } of unit.commands) {
      dependencies.set(file, [...new Set([...(dependencies.get(file) ?? []), ...paths])].sort());
    }
  }
  return dependencies;
}

const dependencies = scanDependencies();
const version = execFileSync("sh", ["-c", `sha256sum < "$(command -v ${CLANG_TIDY})"`], { encoding: "utf8" });

/** @type {(directory: string) => string[]} The configuration files that apply to a directory of the project. */
const listConfigurations = (directory) =>
  [path.join(directory, ".clang-tidy")]
    .filter((file) => fs.existsSync(file))
    .concat(directory.length > process.cwd().length ? listConfigurations(path.dirname(directory)) : []);

/** @type {Map<string, string>} By path. */
const systemHashes = new Map();

/**
 * @param {string} file
 * @param {Map<string, string>} projectHashes A cache for the project's files, by path.
 * @returns {string | undefined} The path of the entry, or nothing for a file without a compile command.
 */
function getCacheEntry(file, projectHashes) {
  if (!dependencies.has(file)) return undefined;
  const inputs = [...listConfigurations(path.dirname(file)), ...dependencies.get(file)].map((input) => {
    const hashes = input.startsWith(process.cwd()) ? projectHashes : systemHashes;
    if (!hashes.has(input)) hashes.set(input, computeHash(fs.readFileSync(input)));
    return [input, hashes.get(input)];
  });
  const key = JSON.stringify([version, commands.filter((command) => command.file === file), inputs]);
  return path.join(cacheDirectory, computeHash(key.replaceAll(process.cwd(), "")));
}

/** @type {(file: string, entry: string | undefined) => Promise<void>} */
async function checkFile(file, entry) {
  try {
    const command = [CLANG_TIDY, "--quiet", "-p", buildDirectory, file];
    await promisify(execFile)("scripts/with_job_slot.sh", command, { maxBuffer: 2 ** 28 });
  } catch (error) {
    console.log(`${error.stdout}${error.stderr}clang-tidy failed on ${path.relative(".", file)}`);
    process.exitCode = 1;
    return;
  }
  // An input may have been edited during the run.
  if (entry && entry === getCacheEntry(file, new Map())) fs.writeFileSync(entry, "");
}

const projectHashes = new Map();
const jobs = [];
for (const file of files) {
  const entry = getCacheEntry(file, projectHashes);
  if (entry && fs.existsSync(entry)) fs.utimesSync(entry, new Date(), new Date());
  else jobs.push({ file, entry });
}
console.log(`${files.length - jobs.length} of ${files.length} files have passed before`);
const jobIterator = jobs.values();
await Promise.all(
  Array.from({ length: Number(jobCount) }, async () => {
    for (const { file, entry } of jobIterator) await checkFile(file, entry);
  }),
);

for (const name of fs.readdirSync(cacheDirectory)) {
  const entry = path.join(cacheDirectory, name);
  const lastUseMs = fs.statSync(entry, { throwIfNoEntry: false })?.mtimeMs;
  if (Date.now() - lastUseMs > MAX_UNUSED_ENTRY_AGE_MS) fs.rmSync(entry, { force: true });
}
