// A program that contains the static C++ client, as nimbara does, aborts if it also loads libnimbara.so.
// --control omits the shared library.
import { spawnSync } from "node:child_process";
import assert from "node:assert/strict";
import fs from "node:fs";
import { EXECUTABLE, IS_CONTROL, expectEqual } from "../../harness/index.js";

const libraryPath = fs.realpathSync(process.env.NIMBARA_C_LIBRARY ?? "build/release/sdk/c/libnimbara.so");
const { status, stderr } = spawnSync("sh", ["-c", 'ulimit -c 0 && LD_PRELOAD="$1" exec "$0" --version', EXECUTABLE, IS_CONTROL ? "" : libraryPath], { encoding: "utf8" });
expectEqual("whether a schema is registered twice", stderr.includes("File already exists in database"), false);
assert.equal(status, 0, stderr);
