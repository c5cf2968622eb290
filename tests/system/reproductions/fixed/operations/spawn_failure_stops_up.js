// `up` stops the whole city if it can't spawn a crashed console again, here because its log file is a directory.
// --control keeps the log file.
import fs from "node:fs";
import { IS_CONTROL, allocateAddress, expectEqual, pollCondition, runCommand } from "../../harness/index.js";
import { initializeCity } from "../../harness/launcher.js";

const launcher = await initializeCity(["--gateways", `ws://${allocateAddress()}`]);
await launcher.startCity();
const logFile = `${launcher.directory}/logs/console.log`;
if (!IS_CONTROL) {
  fs.rmSync(logFile);
  fs.mkdirSync(logFile);
}
process.kill(launcher.findProcess("console"), "SIGKILL");
expectEqual("whether up continues", await launcher.waitForOutput(IS_CONTROL ? "restarting it" : "; retrying"), true);
if (!IS_CONTROL) fs.rmdirSync(logFile);
const hasConsole = async () => (await runCommand("staff", "members", launcher.directory)).exitCode === 0;
expectEqual("whether the console returns", await pollCondition(async () => launcher.findProcess("console") && hasConsole(), 60_000), true);
