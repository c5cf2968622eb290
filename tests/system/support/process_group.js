// Named child processes of the nimbara binary, and their temporary directory. Both end with this process.
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";

export const EXECUTABLE = process.env.NIMBARA_EXECUTABLE ?? "build/release/nimbara";

// Returns { exitCode, stdout, stderr }.
export function runCommand(...commandLine) {
  return new Promise((resolve) =>
    execFile(EXECUTABLE, commandLine.map(String), { maxBuffer: 1 << 28 }, (error, stdout, stderr) =>
      resolve({ exitCode: error ? (error.code ?? error.signal) : 0, stdout: stdout.trim(), stderr })));
}

// Returns the standard output.
export async function requireCommand(...commandLine) {
  const { exitCode, stdout, stderr } = await runCommand(...commandLine);
  if (exitCode !== 0) throw new Error(`nimbara ${commandLine.join(" ")} exited with ${exitCode}: ${stdout}${stderr}`);
  return stdout;
}

// A parameter `names` is one name or an array of them.
export class ProcessGroup {
  directory = fs.mkdtempSync(path.join(os.tmpdir(), "nimbara-city-"));
  commandLines = new Map(); // By name.
  environments = new Map(); // Additional variables, by name.
  exitCodes = new Map(); // The code of each name's last exit; null after a fatal signal.
  #children = new Map();

  constructor() {
    process.on("exit", () => {
      for (const child of this.#children.values()) child.kill("SIGKILL");
      if (process.env.KEEP_DATA) console.log(`kept ${this.directory}`);
      else fs.rmSync(this.directory, { recursive: true, force: true, maxRetries: 20 });
    });
  }

  writeFiles(files) {
    for (const [name, contents] of Object.entries(files)) {
      fs.mkdirSync(path.dirname(`${this.directory}/${name}`), { recursive: true });
      fs.writeFileSync(`${this.directory}/${name}`, contents);
    }
  }

  startProcesses(names) {
    for (const name of [names].flat()) {
      const log = fs.openSync(`${this.directory}/${name}.log`, "a");
      const options = { stdio: ["ignore", log, log], env: { ...process.env, ...this.environments.get(name) } };
      const child = spawn(EXECUTABLE, this.commandLines.get(name).map(String), options);
      fs.closeSync(log);
      this.#children.set(name, child);
      child.on("exit", (exitCode) => {
        this.#children.delete(name);
        this.exitCodes.set(name, exitCode);
      });
    }
  }

  isRunning(name) {
    return this.#children.has(name);
  }

  getProcessId(name) {
    return this.#children.get(name).pid;
  }

  sendSignal(names, signal) {
    for (const name of [names].flat()) {
      if (!this.isRunning(name)) throw new Error(`${name} is not running; its log ends with: ${this.readLog(name).slice(-500)}`);
      this.#children.get(name).kill(signal);
    }
  }

  async stopProcesses(names, signal = "SIGKILL") {
    this.sendSignal(names, signal);
    await Promise.all([names].flat().map((name) => once(this.#children.get(name), "exit")));
  }

  stopAllProcesses() {
    return this.stopProcesses([...this.commandLines.keys()].filter((name) => this.isRunning(name)));
  }

  readLog(name) {
    return fs.readFileSync(`${this.directory}/${name}.log`, "utf8");
  }
}
