// A cluster on loopback, started with the documented commands: one process per role.
import { spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import path from "node:path";
import { Administrator } from "./administrator.js";
import { Proxy } from "./proxy.js";
import { waitUntil } from "./support.js";
import { WebhookReceiver } from "./webhook_receiver.js";

const REPLICAS_PER_SHARD = 3;
const SPARE_NODE_COUNT = 3;
// Small sizes and thresholds make a short run checkpoint, trim, split and merge.
const GENERATED_WORLD_SIZES = [
  "--checkpoint-interval",
  "2MiB",
  "--segment-size",
  "1MiB",
  "--retained-log-size",
  "4MiB",
];
const SCRIPTED_WORLD_SIZES = [
  "--checkpoint-interval",
  "256KiB",
  "--segment-size",
  "256KiB",
  "--retained-log-size",
  "1MiB",
];
const THRESHOLDS = ["--split-player-count", "8", "--merge-player-count", "4"];

class Server {
  commandLine;
  #child;
  #exit;
  #isExitExpected = false;

  constructor(cluster, role, name, address) {
    Object.assign(this, { cluster, role, name, address });
  }

  start() {
    const log = fs.openSync(path.join(this.cluster.directory, `${this.name}.log`), "a");
    this.#isExitExpected = false;
    this.#child = spawn(this.cluster.executable, this.commandLine, { stdio: ["ignore", log, log] });
    fs.closeSync(log);
    this.#exit = once(this.#child, "exit").then(([code, signal]) => {
      if (this.#isExitExpected && (code === 0 || signal === "SIGKILL")) return;
      this.cluster.unexpectedExits.push(`${this.name} exited with ${signal ?? `code ${code}`}`);
    });
  }

  sendSignal(signal) {
    this.#child?.kill(signal);
  }

  async stop(signal) {
    this.#isExitExpected = true;
    this.sendSignal(signal);
    await this.#exit;
  }
}

export class Cluster {
  replicas = [];
  nodes = [];
  gateways = [];
  consoles = [];
  webhookReceiver = new WebhookReceiver();
  proxies = [];
  retiredDisks = [];
  unexpectedExits = [];

  constructor(executable, directory, { shardCount, isScripted, noticeBatchCount }) {
    Object.assign(this, { executable, directory, shardCount, isScripted, noticeBatchCount });
    this.cityDirectory = path.join(directory, "city");
    this.administrator = new Administrator(executable, this.cityDirectory);
  }

  get servers() {
    return [...this.gateways, ...this.nodes, ...this.consoles, ...this.replicas];
  }

  getReplicas(shard) {
    return this.replicas.filter((replica) => replica.shard === shard);
  }

  async start(seed) {
    const worldOptions = this.isScripted ? ["--shard-count", this.shardCount] : ["--seed", seed];
    await this.administrator.runCommand(
      "init",
      this.cityDirectory,
      ...worldOptions,
      "--gateway-count",
      3,
    );
    const createServers = (role) =>
      this.administrator
        .readAddresses(role)
        .map((address, index) => new Server(this, role, `${role}-${index}`, address));
    this.replicas = createServers("replica");
    this.replicas.forEach(
      (replica, index) => (replica.shard = Math.floor(index / REPLICAS_PER_SHARD)),
    );
    this.gateways = createServers("gateway");
    this.nodes = Array.from(
      { length: this.shardCount + SPARE_NODE_COUNT },
      (_, index) => new Server(this, "simulation", `simulation-${index}`),
    );
    if (this.isScripted) {
      this.consoles = [new Server(this, "console", "console")];
      await this.webhookReceiver.start(this.cityDirectory);
    }
    for (const replica of this.replicas) {
      replica.disk = path.join(this.directory, replica.name);
      fs.mkdirSync(replica.disk);
      fs.renameSync(path.join(this.cityDirectory, "data", replica.name), `${replica.disk}/data`);
    }
    for (const server of this.servers) server.commandLine = await this.#makeCommandLine(server);
    for (const server of this.servers) server.start();
    await this.waitUntilHealthy();
  }

  async stop() {
    await Promise.all(this.servers.map((server) => server.stop("SIGKILL")));
    for (const proxy of this.proxies) proxy.close();
  }

  // Returns each shard's status once every replica is a verified voter, every node has a session
  // and every shard has a node.
  async waitUntilHealthy() {
    return waitUntil("the cluster is healthy", async () => {
      const statuses = await this.#readStatuses();
      const listOpenNodes = ({ nodes = [] }) => nodes.filter((node) => !node.is_closed);
      const isHealthy =
        statuses?.every(
          (status) =>
            status.replicas.every((replica) => replica.is_voter && replica.is_verified) &&
            listOpenNodes(status).length > 0,
        ) &&
        this.nodes.every(({ name }) =>
          statuses.flatMap(listOpenNodes).some((node) => node.node_name === name),
        );
      return isHealthy && statuses;
    });
  }

  // Stops the writers, and waits until every replica has what was saved before.
  async quiesce() {
    const statuses = await this.waitUntilHealthy();
    const writers = this.servers.filter(({ role }) => role !== "replica");
    await Promise.all(writers.map((server) => server.stop("SIGKILL")));
    await waitUntil("every replica has caught up", async () =>
      (await this.#readStatuses())?.every(({ replicas }, shard) =>
        replicas.every(({ match_index }) => match_index >= Number(statuses[shard].applied_index)),
      ),
    );
  }

  // Moves a stopped replica's files away. They remain evidence.
  retireDisk(replica) {
    const retiredDisk = `${replica.disk}.retired-${this.retiredDisks.length}`;
    fs.renameSync(replica.disk, retiredDisk);
    this.retiredDisks.push({ shard: replica.shard, disk: retiredDisk });
    return retiredDisk;
  }

  // Drops what `senders` send to `receivers`, until healPartitions.
  blockTraffic(senders, receivers) {
    for (const proxy of this.proxies) {
      const { source, target } = proxy;
      if (senders.includes(source) && receivers.includes(target)) proxy.blockSender(source);
      if (senders.includes(target) && receivers.includes(source)) proxy.blockSender(target);
    }
  }

  // Adds `delayMs` to each direction of the proxied links of `server`.
  setLinkDelay(server, delayMs) {
    for (const proxy of this.proxies) {
      if (proxy.source === server || proxy.target === server) proxy.delayMs = delayMs;
    }
  }

  healPartitions() {
    for (const proxy of this.proxies) proxy.unblockAll();
  }

  async #makeCommandLine(server) {
    if (server.role === "console") return ["console", this.cityDirectory];
    const sizes = this.isScripted ? SCRIPTED_WORLD_SIZES : GENERATED_WORLD_SIZES;
    const advertisement = this.shardCount > 1 ? ["--advertise", server.address] : [];
    const roleArguments = {
      replica: [
        ...["log", "--address", server.address, "--data-directory", `${server.disk}/data`],
        ...["--archive-directory", `${server.disk}/archive`, ...sizes, ...THRESHOLDS],
      ],
      simulation: ["simulate", "--name", server.name, "--notice-batches", this.noticeBatchCount],
      gateway: ["gateway", "--listen", server.address, ...advertisement],
    };
    const commandLine = [
      ...roleArguments[server.role],
      ...["--credentials", path.join(this.cityDirectory, "credentials", server.role)],
      ...[
        "--replicas",
        this.getReplicas(server.shard ?? 0)
          .map(({ address }) => address)
          .join(),
      ],
    ];
    for (const replica of this.replicas.filter((other) => other !== server)) {
      const proxy = new Proxy(server, replica);
      await proxy.listen();
      this.proxies.push(proxy);
      commandLine.push("--dial-override", replica.address, proxy.address);
    }
    return commandLine;
  }

  #readStatuses() {
    if (this.unexpectedExits.length > 0) throw new Error(this.unexpectedExits.join("; "));
    return this.administrator.readStatuses();
  }
}
