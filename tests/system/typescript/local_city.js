// A city under `nimbara up`, in a temporary directory.
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { promisify } from "node:util";
import { waitUntil } from "../../audit/support.js";

export { waitUntil };

export const EXECUTABLE = process.env.NIMBARA_EXECUTABLE ?? "build/release/nimbara";

async function runCommand(...commandLine) {
  return (await promisify(execFile)(EXECUTABLE, commandLine)).stdout.trim();
}

// Returns "" if the thread or process has ended since it was listed.
function readProcessFile(file) {
  try {
    return fs.readFileSync(file, "utf8");
  } catch (error) {
    if (error.code === "ENOENT" || error.code === "ESRCH") return "";
    throw error;
  }
}

export class LocalCity {
  directory = fs.mkdtempSync(path.join(os.tmpdir(), "nimbara-city-"));
  output = "";
  gateways = [];
  #launcher;
  #exit;

  // Without `worldDirectory` it runs the starter world, or the city that `backup` restores.
  async start({ worldDirectory, backup, initOptions = [], upOptions = [] } = {}) {
    for (const name of worldDirectory ? ["world.toml", "world", "scripts"] : []) {
      fs.cpSync(path.join(worldDirectory, name), path.join(this.directory, name), { recursive: true });
    }
    await runCommand(...(backup ? ["restore", backup] : ["init"]), this.directory, ...initOptions);
    this.#launcher = spawn(EXECUTABLE, ["up", this.directory, ...upOptions]);
    this.#exit = once(this.#launcher, "exit");
    this.#launcher.stdout.on("data", (text) => (this.output += text));
    this.#launcher.stderr.on("data", (text) => (this.output += text));
    await waitUntil("the city serves", () => {
      if (this.#launcher.exitCode !== null) throw new Error(`nimbara up exited: ${this.output}`);
      return this.output.includes("Press Ctrl-C");
    });
    this.gateways = this.output.match(/^Gateways: (.*)$/m)[1].split(" ");
  }

  signalLauncher(signal) {
    this.#launcher?.kill(signal);
  }

  async stop() {
    for (const signal of ["SIGCONT", "SIGTERM"]) this.signalLauncher(signal);
    await this.#exit;
    fs.rmSync(this.directory, { recursive: true });
  }

  createToken(account, ...options) {
    return runCommand("token", this.directory, "--account", account, ...options);
  }

  // Returns the id of the launcher's child that has `argument` on its command line.
  findProcess(argument) {
    const tasks = `/proc/${this.#launcher.pid}/task`;
    return fs
      .readdirSync(tasks)
      .flatMap((task) => readProcessFile(`${tasks}/${task}/children`).match(/\d+/g) ?? [])
      .map(Number)
      .find((id) => readProcessFile(`/proc/${id}/cmdline`).split("\0").includes(argument));
  }
}
