// A city whose processes are started one by one: replica-N, node-N, gateway-N and console.
// Replica N belongs to shard floor(N / 3), and node N to shard N % shardCount.
import assert from "node:assert/strict";
import { createHmac } from "node:crypto";
import fs from "node:fs";
import { Client } from "@nimbara/client";
import { sleep, waitUntil } from "../../../audit/support.js";
import { EXECUTABLE, ProcessGroup, requireCommand, runCommand } from "../../support/process_group.js";
import { ProxyGroup } from "./proxies.js";
import { COMMON_SCRIPT, makeWorldFile } from "./worlds.js";

export { EXECUTABLE, requireCommand, runCommand };

// A loopback address of its own, so that no other test takes the port of a stopped process.
const HOST = `127.${1 + (process.pid >> 16)}.${(process.pid >> 8) & 255}.${process.pid & 255}`;
let nextPort = 7000;
export const allocateAddress = () => `${HOST}:${nextPort++}`;

export class Cluster extends ProcessGroup {
  // `tables` are added to world.toml, `script` is scripts/main.lua, and `files` replaces both.
  // `configureProcesses(cluster)` may change the command lines and cluster.toml before the start.
  static async start({ shardCount = 1, nodeCount = shardCount, gatewayCount = 1, hasConsole = false, tables, sideM, script = "", files, configureProcesses } = {}) {
    const cluster = new Cluster();
    cluster.replicas = Array.from({ length: 3 * shardCount }, allocateAddress);
    cluster.gateways = Array.from({ length: gatewayCount }, () => `ws://${allocateAddress()}`);
    cluster.consoleAddress = allocateAddress();
    cluster.writeFiles(files ?? { "world.toml": makeWorldFile(tables, sideM), "scripts/common.lua": COMMON_SCRIPT, "scripts/main.lua": script });
    await requireCommand("init", cluster.directory, "--shard-count", shardCount, "--replicas", cluster.replicas, "--gateways", cluster.gateways);
    cluster.defineProcesses({ shardCount, nodeCount, hasConsole });
    await configureProcesses?.(cluster);

    cluster.startProcesses([...cluster.commandLines.keys()]);
    await waitUntil("every shard has its nodes and a partition", async () => {
      const statuses = await cluster.fetchStatuses();
      return statuses.length === shardCount && statuses.every((status) => status.partitions?.length > 0) &&
        statuses.flatMap((status) => status.nodes).length >= nodeCount;
    });
    await cluster.applyFiles();
    if (hasConsole) await cluster.waitForConsole();
    return cluster;
  }

  defineProcesses({ shardCount, nodeCount = shardCount, hasConsole }) {
    this.replicas.forEach((address, index) => this.defineReplica(`replica-${index}`, address, Math.floor(index / 3)));
    for (let index = 0; index < nodeCount; ++index) {
      const shard = index % shardCount;
      this.commandLines.set(`node-${index}`, ["simulate", "--name", `node-${index}`, "--shard", shard, ...this.getAccessOptions(shard, "simulation")]);
    }
    this.gateways.forEach((address, index) =>
      this.commandLines.set(`gateway-${index}`, ["gateway", "--listen", address, "--threads", 1, ...this.getAccessOptions(0, "gateway")]));
    if (hasConsole) this.commandLines.set("console", ["console", this.directory, "--listen", this.consoleAddress]);
  }

  getShardAddresses(shard) {
    return this.replicas.slice(3 * shard, 3 * shard + 3);
  }

  listReplicaNames(shard) {
    return [0, 1, 2].map((index) => `replica-${3 * shard + index}`);
  }

  getGatewayName(address) {
    return `gateway-${this.gateways.indexOf(address)}`;
  }

  getAccessOptions(shard, role) {
    return ["--replicas", this.getShardAddresses(shard), "--credentials", `${this.directory}/credentials/${role}`];
  }

  defineReplica(name, address, shard) {
    this.commandLines.set(name, ["log", "--address", address, "--data-directory", `${this.directory}/data/${name}`, ...this.getAccessOptions(shard, "replica")]);
  }

  // Routes the links from the process `name` to `shard` through the returned proxies, from its next start.
  async addProxies(name, shard) {
    const addresses = this.getShardAddresses(shard);
    const proxies = await ProxyGroup.start(addresses);
    this.commandLines.get(name).push(...addresses.flatMap((address, index) => ["--dial-override", address, proxies.addresses[index]]));
    return proxies;
  }

  // Call it in `configureProcesses`. The returned proxies listen at the replicas' addresses, and every process but
  // the console bypasses them.
  async addConsoleProxies() {
    const listenAddresses = this.replicas.map(allocateAddress);
    const overrides = this.replicas.flatMap((address, index) => ["--dial-override", address, listenAddresses[index]]);
    for (const [name, commandLine] of this.commandLines) commandLine.push(...(name === "console" ? [] : overrides));
    listenAddresses.forEach((address, index) => this.commandLines.get(`replica-${index}`).push("--listen", address));
    return ProxyGroup.start(listenAddresses, this.replicas);
  }

  // The replicas `names` are stopped.
  eraseDisks(names) {
    for (const name of [names].flat()) fs.rmSync(`${this.directory}/data/${name}`, { recursive: true });
  }

  async applyFiles(files = {}, ...options) {
    this.writeFiles(files);
    await requireCommand("apply", this.directory, ...options);
  }

  // Unlike applyFiles, it waits for no node.
  async saveFiles(files = {}) {
    this.writeFiles(files);
    await requireCommand("apply", this.directory, "--no-wait");
  }

  // Shard 0 may still own a placement near its border when `apply` exits.
  waitForObjects(shard) {
    return waitUntil(`shard ${shard} has an object`, async () => Number((await this.fetchStatus(shard)).object_count) > 0);
  }

  waitForReload(shard = 0) {
    return waitUntil(`the nodes of shard ${shard} have loaded its definition`, async () => {
      const status = await this.fetchStatus(shard);
      return status.nodes.every((node) => node.loaded_version === status.definition_version);
    });
  }

  // Returns one status per shard, or none unless every shard has a leader.
  async fetchStatuses() {
    const { exitCode, stdout } = await runCommand("status", this.directory, "--json");
    return exitCode === 0 ? stdout.split("\n").map((line) => JSON.parse(line)) : [];
  }

  fetchStatus(shard = 0) {
    return waitUntil("every shard has a leader", async () => (await this.fetchStatuses())[shard]);
  }

  async findLeaderName(shard = 0) {
    const { replicas } = await this.fetchStatus(shard);
    return `replica-${this.replicas.indexOf(replicas.find((replica) => replica.is_leader).address)}`;
  }

  waitForVoters(shard, verifiedCount, memberCount = verifiedCount) {
    return waitUntil(`${verifiedCount} of ${memberCount} replicas of shard ${shard} are verified voters`, async () => {
      const { replicas } = await this.fetchStatus(shard);
      return replicas.length === memberCount && replicas.filter((replica) => replica.is_voter && replica.is_verified).length >= verifiedCount;
    });
  }

  // The steps of docs/operations/operations.md for a replica's new address.
  async moveReplica(index) {
    const shard = Math.floor(index / 3);
    const [oldAddress, newAddress] = [this.replicas[index], allocateAddress()];
    this.defineReplica(`moved-replica-${index}`, newAddress, shard);
    this.startProcesses(`moved-replica-${index}`);
    await this.waitForVoters(shard, 4);
    await requireCommand("remove-replica", oldAddress, this.directory);
    if (this.isRunning(`replica-${index}`)) await this.stopProcesses(`replica-${index}`, "SIGTERM");
    this.replicas[index] = newAddress;
    const file = `${this.directory}/cluster.toml`;
    fs.writeFileSync(file, fs.readFileSync(file, "utf8").replace(oldAddress, newAddress));
    await this.waitForVoters(shard, 3);
    await sleep(2000);
  }

  makeToken(account, claims = {}) {
    const secret = fs.readFileSync(`${this.directory}/credentials/gateway/token_secret`, "utf8").trim();
    const parts = [{ alg: "HS256", typ: "JWT" }, { sub: account, exp: Math.floor(Date.now() / 1000) + 86_400, ...claims }];
    const body = parts.map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
    return `${body}.${createHmac("sha256", secret).update(body).digest("base64url")}`;
  }

  // Returns before the login. `options` are those of Client.
  startClient(account, { claims, ...options } = {}) {
    return new Client({ gateways: this.gateways, token: this.makeToken(account, claims), ...options });
  }

  // Also waits until a running console knows the account.
  async connectClient(account, options) {
    const client = this.startClient(account, options);
    await client.ready;
    if (this.isRunning("console")) {
      await waitUntil(`the console knows ${account}`, async () => (await this.callApi(`object?object=${account}`)).body.is_online);
    }
    return client;
  }

  connectClients(...accounts) {
    return Promise.all(accounts.map((account) => this.connectClient(account)));
  }

  waitForConsole() {
    return waitUntil("the console answers", async () => (await this.callApi("players").catch(() => ({}))).status === 200);
  }

  async restartConsole(runWhileStopped) {
    await this.stopProcesses("console", "SIGTERM");
    await runWhileStopped?.();
    this.startProcesses("console");
    await this.waitForConsole();
  }

  waitUntilConsoleShowsShard(account, shard) {
    return waitUntil(`the console shows ${account} in shard ${shard}`, async () => (await this.requireApi(`object?object=${account}`)).shard === shard);
  }

  waitForOperations() {
    return waitUntil("no operation is pending", async () => (await this.requireApi("log")).operations.every(({ result }) => result !== "PENDING"));
  }

  // Returns { status, body }. A request with `values` is a POST.
  async callApi(endpoint, values, headers = {}) {
    const { token } = JSON.parse(fs.readFileSync(`${this.directory}/console/local.json`, "utf8"));
    const response = await fetch(`http://${this.consoleAddress}/api/${endpoint}`, {
      method: values ? "POST" : "GET",
      body: JSON.stringify(values),
      headers: { Authorization: `Bearer ${token}.operator`, ...headers },
    });
    return { status: response.status, body: await response.json() };
  }

  // Repeats a request with one idempotency key until its status is 200, and returns the body.
  async requireApi(endpoint, values) {
    const headers = values && { "Idempotency-Key": `setup-${performance.now()}` };
    return waitUntil(`${endpoint} has status 200`, async () => {
      const { status, body } = await this.callApi(endpoint, values, headers);
      assert.ok([200, 202, 429, 503].includes(status), `${endpoint} has status ${status}: ${JSON.stringify(body)}`);
      return status === 200 && body;
    });
  }

  // Returns the first entry of the history of `object` that satisfies `isMatch`.
  waitForEntry(object, isMatch) {
    return waitUntil(`the history of ${object} has the entry`, async () => (await this.requireApi(`history?object=${object}&limit=10000`)).entries.find(isMatch));
  }

  // Waits until the history has every earlier action in the shard of `client`.
  async waitForHistory(client) {
    const text = `marker ${performance.now()}`;
    await client.actions.chat(text);
    await this.waitForEntry(`id:${client.self.id}`, (entry) => JSON.stringify(entry).includes(text));
  }
}
