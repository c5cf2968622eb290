// `up` runs as another user than the owner of a world file, and applies that file 2 s after the first write of a stalled save. The
// placement is then created without its balance. In --control the save does not stall.
// Needs root.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import { IS_CONTROL, expectEqual, pollCondition, waitUntil } from "../../harness/index.js";
import { initializeCity } from "../../harness/launcher.js";

const NOBODY_USER_ID = 65534;
process.umask(0o022);
const { directory } = await initializeCity();
// The other user may have no access to the build directory.
fs.copyFileSync(process.env.NIMBARA_EXECUTABLE ?? "build/release/nimbara", `${directory}/nimbara`);
execFileSync("chown", ["-R", String(NOBODY_USER_ID), directory]);
const path = `${directory}/world/vault.toml`;
fs.writeFileSync(path, "");
const launcher = spawn(`${directory}/nimbara`, ["up", directory], { uid: NOBODY_USER_ID, stdio: ["ignore", "pipe", "inherit"] });
let output = "";
launcher.stdout.on("data", (text) => (output += text));
try {
  await waitUntil("the first version is in effect", () => output.includes("Version 1 is in effect"));
  const descriptor = fs.openSync(path, "w");
  fs.writeSync(descriptor, '[placements.vault]\ntype = "account"\n');
  const isAppliedEarly = !IS_CONTROL && (await pollCondition(() => output.includes("as version 2"), 3500));
  expectEqual("whether the file is applied during its save", isAppliedEarly, false);
  fs.writeSync(descriptor, "balance = 100\n");
  fs.closeSync(descriptor);
  await waitUntil("the complete file is applied", () => output.includes("as version 2"));
} finally {
  launcher.kill("SIGINT");
  await once(launcher, "exit");
}
