// A world file of another user counts as saved 2 s after its last write, although its writer still has
// it open. --control runs the command as the file's owner.
// Needs root.
import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import fs from "node:fs";
import os from "node:os";
import { IS_CONTROL, expectEqual } from "../../harness/index.js";

const NOBODY_USER_ID = 65534;
const directory = fs.mkdtempSync(`${os.tmpdir()}/nimbara-`);
try {
  process.umask(0o022);
  fs.chmodSync(directory, 0o755);
  // The other user may have no access to the build directory.
  fs.copyFileSync(process.env.NIMBARA_EXECUTABLE ?? "build/release/nimbara", `${directory}/nimbara`);
  fs.chmodSync(`${directory}/nimbara`, 0o755);
  fs.writeFileSync(`${directory}/world.toml`, "bounds_m = [0, 0, 9, 9]\nspawn_points = [{ position_m = [1, 1] }]\n");
  const command = [`${directory}/nimbara`, ["validate", directory], { uid: IS_CONTROL ? 0 : NOBODY_USER_ID, encoding: "utf8" }];
  assert.match(execFileSync(...command), /are valid/);
  const descriptor = fs.openSync(`${directory}/world.toml`, "a");
  const { status } = spawnSync(...command);
  fs.closeSync(descriptor);
  expectEqual("the exit code of validate during a save", status, 1);
} finally {
  fs.rmSync(directory, { recursive: true });
}
