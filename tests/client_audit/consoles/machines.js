// The machines of the consoles. Each is a directory with only what docs/operations/console.md tells the operator to copy.
import fs from "node:fs";
import { allocateAddress, waitUntil } from "../../system/reproductions/harness/index.js";

export class ConsoleMachine {
  address = allocateAddress();

  constructor(cluster, name, options) {
    Object.assign(this, { cluster, name, directory: `${cluster.directory}/machines/${name}` });
    for (const path of ["cluster.toml", "credentials/administrator", "webhook.secret"]) {
      fs.cpSync(`${cluster.directory}/${path}`, `${this.directory}/${path}`, { recursive: true });
    }
    cluster.commandLines.set(name, ["console", this.directory, "--listen", this.address, ...options]);
    cluster.environments.set(name, { no_proxy: "*" });
    cluster.startProcesses(name);
  }

  // Returns { status, body }, or status 0 without an answer. A request with `values` is a POST.
  async callApi(token, endpoint, values, key) {
    try {
      const response = await fetch(`http://${this.address}/api/${endpoint}`, {
        method: values ? "POST" : "GET",
        body: JSON.stringify(values),
        headers: { Authorization: `Bearer ${token}`, ...(key && { "Idempotency-Key": key }) },
      });
      return { status: response.status, body: await response.json() };
    } catch {
      return { status: 0, body: {} };
    }
  }

  async fetchRole(token) {
    return (await this.callApi(token, "status")).body.console?.role;
  }

  waitForRole(token, role) {
    return waitUntil(`${this.name} is a ${role}`, async () => (await this.fetchRole(token)) === role, 120_000);
  }

  async deleteWithDisk() {
    await this.cluster.stopProcesses(this.name);
    fs.rmSync(this.directory, { recursive: true });
  }

  // Returns the names of the files that have `text`.
  findText(text) {
    const paths = ["history", "console"].flatMap((parent) => fs.readdirSync(`${this.directory}/${parent}`).map((name) => `${this.directory}/${parent}/${name}`));
    return paths.filter((path) => {
      try {
        return fs.readFileSync(path, "latin1").includes(text);
      } catch (error) {
        if (["ENOENT", "EISDIR"].includes(error.code)) return false; // A temporary file, or the provisional history.
        throw error;
      }
    });
  }
}
