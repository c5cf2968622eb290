// A replica starts with an --archive-directory on a read-only mount, as under ProtectSystem=strict, and exits only at
// its first trim. With --file, the directory's parent is a file. In --control the mount is writable.
// Variants: --file
// Needs root.
import { spawn } from "node:child_process";
import fs from "node:fs";
import { ProcessGroup } from "../../../support/process_group.js";
import { EXECUTABLE, IS_CONTROL, allocateAddress, expectEqual, hasOption, requireCommand, runCommand, waitUntil } from "../../harness/index.js";

const { directory } = new ProcessGroup();
const address = allocateAddress();
await requireCommand("init", directory, "--replicas", address);
const volume = `${directory}/volume`;
fs.mkdirSync(volume);
const archive = `${hasOption("--file") && !IS_CONTROL ? `${directory}/cluster.toml` : volume}/city/archive`;
const replica = spawn("unshare", ["--mount", "sh", "-c", `mount -t tmpfs -o ${IS_CONTROL ? "rw" : "ro"} tmpfs "$0" && exec "$@"`, volume,
  EXECUTABLE, "log", "--address", address, "--replicas", address, "--credentials", `${directory}/credentials/replica`,
  "--data-directory", `${directory}/data/replica-0`, "--archive-directory", archive]);
process.prependListener("exit", () => replica.kill("SIGKILL"));
let [log, hasExited] = ["", false];
replica.stderr.on("data", (bytes) => (log += bytes));
replica.on("close", () => (hasExited = true));
await waitUntil("the replica leads or exits", async () => hasExited || (await runCommand("status", directory, "--timeout", 0.5)).exitCode === 0);

expectEqual("whether the replica refuses to start", hasExited, !IS_CONTROL);
const cause = hasOption("--file") ? "Not a directory" : "Read-only file system.*ReadWritePaths";
expectEqual(`whether the log names the cause (${log.trim()})`, new RegExp(`${archive}.*${cause}`).test(log), !IS_CONTROL);
