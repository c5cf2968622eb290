// The starter world under `nimbara up`, with a member of each role.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomUUID } from "node:crypto";
import fs from "node:fs";
import { Client } from "@nimbara/client";
import { EXECUTABLE, LocalCity, waitUntil } from "../typescript/local_city.js";

export { waitUntil };

export const ROLES = ["integration", "viewer", "moderator", "administrator"];

const INTEGRATION_SCOPE = ["--actions", "pay", "--events", "chat,sms*"];

const SCRIPT = `
nimbara.define_action("pay", function(_, arguments, player)
  if arguments.amount > 1000 then nimbara.refuse("too much") end
  nimbara.mint_money(player, arguments.amount)
  nimbara.emit_event("paid", { amount = arguments.amount })
  return player.balance
end, { is_privileged = true, allows_remote_target = true })

nimbara.define_action("sms", function(player, text)
  nimbara.emit_event("sms", { text = text }, { character = player })
  nimbara.emit_event("sms_sent", {})
end)

nimbara.define_action("fall", function(player) nimbara.change_health(player, -30) end)

nimbara.define_action("echo", function(_, arguments) return arguments end, { is_privileged = true })
`;

// Returns { exitCode, stdout, stderr }.
export function runCommand(commandLine, environment = {}) {
  return new Promise((resolve) => {
    const options = { env: { ...process.env, ...environment } };
    execFile(EXECUTABLE, commandLine, options, (error, stdout, stderr) =>
      resolve({ exitCode: error?.code ?? 0, stdout: stdout.trim(), stderr }));
  });
}

// The first new file may have been started before the call.
export async function waitForBackupFile(directory) {
  const countFiles = () => fs.readdirSync(directory).filter((name) => name.endsWith(".backup")).length;
  const expectedCount = countFiles() + 2;
  await waitUntil("the backup has a new file", () => countFiles() >= expectedCount, 180_000);
}

export class ConsoleCity extends LocalCity {
  tokens = {}; // By role, which is also the member's name.
  #clients = [];

  async start({ initOptions = ["--simulation-node-count", "2"], upOptions = [], backup } = {}) {
    await super.start({ initOptions, upOptions, backup });
    this.url = this.output.match(/^Console: (.*)$/m)?.[1];
    for (const role of ROLES) {
      this.tokens[role] = backup ? (await this.runStaffCommand("reissue", role)).stdout : await this.addMember(role, role);
    }
  }

  async stop() {
    await Promise.all(this.#clients.map((client) => client.logout()));
    await super.stop();
  }

  async loadScript() {
    fs.writeFileSync(`${this.directory}/scripts/shop.lua`, SCRIPT);
    await waitUntil("the script is loaded", async () => (await this.finishOperation("invoke", { action: "echo" })).result === "OK");
  }

  runStaffCommand(...commandLine) {
    return runCommand(["staff", ...commandLine, this.directory]);
  }

  async addMember(name, role) {
    const { exitCode, stdout, stderr } = await this.runStaffCommand("add", name, "--role", role, ...(role === "integration" ? INTEGRATION_SCOPE : []));
    assert.equal(exitCode, 0, stderr);
    return stdout;
  }

  async connectPlayer(account, ...tokenOptions) {
    const client = await Client.connect({ gateways: this.gateways, token: await this.createToken(account, ...tokenOptions) });
    this.#clients.push(client);
    await waitUntil(`the console knows ${account}`, async () => (await this.get("object", { object: account })).body.is_online);
    return client;
  }

  // These two return { status, body }.
  get(endpoint, values = {}, options = {}) {
    return this.#sendRequest(`${endpoint}?${new URLSearchParams(values)}`, options);
  }

  post(endpoint, values, options = {}) {
    const body = typeof values === "string" ? values : JSON.stringify(values);
    return this.#sendRequest(endpoint, { ...options, method: "POST", body });
  }

  // Repeats the request with its key until the operation has a result, and returns the operation.
  finishOperation(endpoint, values, key = randomUUID(), token = this.tokens.administrator) {
    return waitUntil(`${endpoint} has a result`, async () => {
      const { status, body } = await this.post(endpoint, values, { key, token }).catch(() => ({ status: 503 }));
      assert.ok([200, 202, 409, 429, 503].includes(status), `status ${status}: ${body?.error}`);
      return "result" in (body ?? {}) && status !== 202 && body;
    }, 180_000);
  }

  async runOperation(endpoint, values) {
    const operation = await this.finishOperation(endpoint, values);
    assert.equal(operation.result, "OK", JSON.stringify(operation));
    return operation;
  }

  async #sendRequest(path, { token = this.tokens.administrator, key, ...options }) {
    const headers = { Authorization: `Bearer ${token}`, ...(key && { "Idempotency-Key": key }) };
    const response = await fetch(`${this.url}api/${path}`, { ...options, headers });
    const isJson = response.headers.get("Content-Type") === "application/json";
    return { status: response.status, body: await (isJson ? response.json() : response.text()) };
  }
}

export async function runInCity(options, run) {
  const city = new ConsoleCity();
  try {
    await city.start(options);
    await run(city);
  } finally {
    await city.stop();
  }
}
