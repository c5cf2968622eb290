// When its terminal closes, `up` does not stop its children in order, so the console leaves its access file behind.
// --control presses Ctrl-C instead.
import { spawn } from "node:child_process";
import fs from "node:fs";
import { EXECUTABLE, IS_CONTROL, expectEqual, pollCondition, waitUntil } from "../../harness/index.js";
import { initializeCity } from "../../harness/launcher.js";

const { directory } = await initializeCity();
const terminal = spawn("script", ["--quiet", "--command", 'echo "pid $$"; exec "$EXECUTABLE" up "$DIRECTORY"', "/dev/null"],
  { env: { ...process.env, SHELL: "/bin/sh", EXECUTABLE, DIRECTORY: directory } });
let output = "";
terminal.stdout.on("data", (bytes) => (output += bytes));
const pid = Number(await waitUntil("the shell prints its id", () => output.match(/pid (\d+)\s/)?.[1]));
const isUpRunning = () => fs.existsSync(`/proc/${pid}/exe`);
process.prependListener("exit", () => isUpRunning() && process.kill(pid, "SIGKILL"));
await waitUntil("the city serves", () => output.includes("Press Ctrl-C"));

if (IS_CONTROL) terminal.stdin.write("\x03");
else terminal.kill("SIGKILL");
expectEqual("whether up exits", await pollCondition(() => !isUpRunning(), 60_000), true);
expectEqual("whether the console's access file remains", fs.existsSync(`${directory}/console/local.json`), false);
