// inotify merges identical successive events, so they cannot be counted. A reader opens a world file just before another user's writer
// does, and closes it. `up` then applies the file during the stalled save. --control has no reader.
// Needs root.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import { EXECUTABLE, IS_CONTROL, expectEqual, pollCondition, waitUntil } from "../../harness/index.js";
import { initializeCity } from "../../harness/launcher.js";

const NOBODY_USER_ID = 65534;
process.umask(0o022);
const { directory } = await initializeCity();
fs.copyFileSync(EXECUTABLE, `${directory}/nimbara`);
execFileSync("chown", ["-R", String(NOBODY_USER_ID), directory]);
const path = `${directory}/world/vault.toml`;
fs.writeFileSync(path, "");
const launcher = spawn(`${directory}/nimbara`, ["up", directory], { uid: NOBODY_USER_ID, stdio: ["ignore", "pipe", "inherit"] });
let output = "";
launcher.stdout.on("data", (text) => (output += text));
try {
  await waitUntil("the first version is in effect", () => output.includes("Version 1 is in effect"));
  const readerDescriptor = IS_CONTROL ? undefined : fs.openSync(path, "r");
  const descriptor = fs.openSync(path, "w");
  if (readerDescriptor) fs.closeSync(readerDescriptor);
  fs.writeSync(descriptor, '[placements.vault]\ntype = "account"\n');
  expectEqual("whether the file is applied during its save", await pollCondition(() => output.includes("as version 2"), 5000), false);
  fs.closeSync(descriptor);
  await waitUntil("the complete file is applied", () => output.includes("as version 2"));
  execFileSync("touch", ["--no-dereference", "-m", path]);
  fs.writeFileSync(`${directory}/world/safe.toml`, '[placements.safe]\ntype = "account"\n');
  expectEqual("whether an edit is applied after a change of only a file's time", await pollCondition(() => output.includes("as version 3"), 60_000), true);
} finally {
  launcher.kill("SIGINT");
  await once(launcher, "exit");
}
