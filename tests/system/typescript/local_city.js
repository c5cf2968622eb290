// A city under `nimbara up`, in a temporary directory.
import fs from "node:fs";
import path from "node:path";
import { waitUntil } from "../../audit/support.js";
import { EXECUTABLE, ProcessGroup, requireCommand } from "../support/process_group.js";

export { EXECUTABLE, waitUntil };

// Returns "" if the thread or process has ended since it was listed.
function readProcessFile(file) {
  try {
    return fs.readFileSync(file, "utf8");
  } catch (error) {
    if (error.code === "ENOENT" || error.code === "ESRCH") return "";
    throw error;
  }
}

// The process of `nimbara up` has the name "up".
export class LocalCity extends ProcessGroup {
  commandLines = new Map([["up", ["up", this.directory]]]);
  gateways = [];

  get output() {
    return this.readLog("up");
  }

  // Without `worldDirectory` it runs the starter world, or the city that `backup` restores.
  async start({ worldDirectory, backup, initOptions = [], upOptions = [] } = {}) {
    for (const name of worldDirectory ? ["world.toml", "world", "scripts"] : []) {
      fs.cpSync(path.join(worldDirectory, name), path.join(this.directory, name), { recursive: true });
    }
    await requireCommand(...(backup ? ["restore", backup] : ["init"]), this.directory, ...initOptions);
    this.commandLines.get("up").push(...upOptions);
    await this.startCity();
  }

  // Runs `up` in the initialized directory.
  async startCity() {
    this.startProcesses("up");
    if (!(await this.waitForOutput("Press Ctrl-C"))) throw new Error(`nimbara up exited: ${this.output}`);
    this.gateways = this.output.match(/^Gateways: (.*)$/m)[1].split(" ");
  }

  // Returns false if `up` exits first.
  async waitForOutput(text) {
    await waitUntil(`up prints "${text}"`, () => !this.isRunning("up") || this.output.includes(text));
    return this.isRunning("up");
  }

  signalLauncher(signal) {
    if (this.isRunning("up")) this.sendSignal("up", signal);
  }

  async stop() {
    this.signalLauncher("SIGCONT");
    if (this.isRunning("up")) await this.stopProcesses("up", "SIGTERM");
    fs.rmSync(this.directory, { recursive: true });
  }

  createToken(account, ...options) {
    return requireCommand("token", this.directory, "--account", account, ...options);
  }

  // Returns the id of the launcher's first child that has `argument` on its command line.
  findProcess(argument) {
    return this.listProcesses(argument)[0];
  }

  // A single node may own none of a test's objects. The launcher restarts them all.
  killNodes() {
    for (const id of this.listProcesses("simulate")) process.kill(id, "SIGKILL");
  }

  listProcesses(argument) {
    const tasks = `/proc/${this.getProcessId("up")}/task`;
    return fs
      .readdirSync(tasks)
      .flatMap((task) => readProcessFile(`${tasks}/${task}/children`).match(/\d+/g) ?? [])
      .map(Number)
      .filter((id) => readProcessFile(`/proc/${id}/cmdline`).split("\0").includes(argument));
  }
}
