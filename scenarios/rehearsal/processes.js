// The child processes of one machine of a rehearsal. None outlives the script.
import { spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";

const stopTimeoutMs = 2000;
const children = new Set();

process.on("exit", () => children.forEach((child) => child.kill("SIGKILL")));
for (const signal of ["SIGHUP", "SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));

function startProcess(command, stdout, stderr) {
  const child = spawn(command[0], command.slice(1), { stdio: ["ignore", stdout, stderr] });
  children.add(child);
  return child.on("exit", () => children.delete(child));
}

// Returns the exit code, which must be in `expectedCodes`.
export async function runCommand(command, { stdout = "inherit", expectedCodes = [0] } = {}) {
  const [code, signal] = await once(startProcess(command, stdout, "inherit"), "exit");
  if (expectedCodes.includes(code)) return code;
  throw new Error(`${command.slice(0, 3).join(" ")} exited with ${signal ?? code}`);
}

// Restarts the server after each exit, as a service manager would. It writes NAME.log, NAME.pid, and
// one line of NAME.exits for each exit that stopServer did not cause.
export class SupervisedServer {
  #child;
  #restartTimer;
  #isStopping = false;

  constructor(name, command, restartAfterS) {
    const log = fs.openSync(`${name}.log`, "a");
    fs.appendFileSync(`${name}.exits`, "");
    const startServer = () => {
      this.#child = startProcess(command, log, log).on("exit", (code, signal) => {
        if (this.#isStopping) return;
        const line = `${name} exited at Unix time ${Date.now() / 1000} with ${signal ?? code}\n`;
        fs.appendFileSync(`${name}.exits`, line);
        this.#restartTimer = setTimeout(startServer, restartAfterS * 1000);
      });
      fs.writeFileSync(`${name}.pid`, `${this.#child.pid}\n`);
    };
    startServer();
  }

  async stopServer(signal) {
    this.#isStopping = true;
    clearTimeout(this.#restartTimer);
    if (!this.#child.kill(signal)) return;
    const killTimer = setTimeout(() => this.#child.kill("SIGKILL"), stopTimeoutMs);
    await once(this.#child, "exit");
    clearTimeout(killTimer);
  }
}
