// `up` does not say that it can't detect the writers of another user's file. In --control it owns every file.
// Needs root.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import os from "node:os";
import { IS_CONTROL, expectEqual, waitUntil } from "../../harness/index.js";

const NOBODY_USER_ID = 65534;
const directory = fs.mkdtempSync(`${os.tmpdir()}/nimbara-`);
let child;
try {
  process.umask(0o022);
  fs.chownSync(directory, NOBODY_USER_ID, 0);
  // The other user may have no access to the build directory.
  const executable = `${directory}/nimbara`;
  fs.copyFileSync(process.env.NIMBARA_EXECUTABLE ?? "build/release/nimbara", executable);
  fs.chmodSync(executable, 0o755);
  const options = { uid: NOBODY_USER_ID, cwd: directory };
  execFileSync(executable, ["init", "city", "--replica-count", "1"], options);
  fs.writeFileSync(`${directory}/city/world/upload.toml`, "");
  if (IS_CONTROL) fs.chownSync(`${directory}/city/world/upload.toml`, NOBODY_USER_ID, 0);
  child = spawn(executable, ["up", "city"], options);
  let output = "";
  child.stdout.on("data", (bytes) => (output += bytes));
  await waitUntil("the files are applied", () => output.includes("Applied the world files"));
  expectEqual("whether a warning names the file", /Warning: .*: world\/upload\.toml\./.test(output), !IS_CONTROL);
} finally {
  if (child?.kill("SIGINT")) await once(child, "exit");
  fs.rmSync(directory, { recursive: true });
}
