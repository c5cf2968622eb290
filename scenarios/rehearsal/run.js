#!/usr/bin/env node
// One machine's part of a rehearsal; see docs/internals/scenarios.md. Every machine gets the same arguments
// except --host. The first host of --bots coordinates: it prepares the city and prints the report.
import fs from "node:fs";
import path from "node:path";
import { fileURLToPath } from "node:url";
import { setTimeout } from "node:timers/promises";
import { parseArgs } from "node:util";

import { compareClocks } from "./clock.js";
import { FileExchange, serveFiles, waitForLocalFile, writeCompleteFile } from "./file_exchange.js";
import { relayMessages } from "./message_relay.js";
import { Operations } from "./operations.js";
import { runCommand, SupervisedServer } from "./processes.js";

const usage = `usage: NIMBARA_REHEARSAL_SECRET=TEXT run.js SCENARIO DIRECTORY --host HOST
  --replicas HOSTS --gateways HOSTS --nodes HOSTS --bots HOSTS [OPTION...]

  --executable FILE    The nimbara binary (build/release/nimbara)
  --seed N             Replaces the scenario's seed
  --shard-count N      Must equal the scenario's (1)
  --first-port N       Each machine's TCP port for files; replicas and then gateways take the next
                       ones. The shares of --bots take the UDP ports from N on (7100)
  --login-spread-s N   Seconds between the logins of the first share and those of the last (0)
  --packet-loss        The network loses packets, so a frame's time is that of its read
  --gather             Also copies all evidence to the coordinator, for nimbara rehearse check
  --restart-after-s N  Seconds until a server that has exited is restarted (5)
  --timeout-s N        The longest wait for another machine, or for the end of the load (3600)
  --faults FILE        The list of injected faults, which the coordinator reads after the load
  --operations HOST    Runs the console and a continuous backup there, and checks both

The exit code is that of nimbara bench, or 2 if a step before the check failed.`;
const hostOptions = ["replicas", "gateways", "nodes", "bots"];
// The time that the shares get to learn of the load's start.
const startDelayS = 3;
const numberDefaults = {
  "shard-count": 1,
  "first-port": 7100,
  "login-spread-s": 0,
  "restart-after-s": 5,
  "timeout-s": 3600,
};

function parseOptions() {
  const names = [
    "host",
    "executable",
    "seed",
    "faults",
    "operations",
    "gateway-options",
    ...hostOptions,
    ...Object.keys(numberDefaults),
  ];
  const { values, positionals } = parseArgs({
    allowPositionals: true,
    options: {
      ...Object.fromEntries(names.map((name) => [name, { type: "string" }])),
      "packet-loss": { type: "boolean" },
      gather: { type: "boolean" },
    },
  });
  const secret = process.env.NIMBARA_REHEARSAL_SECRET;
  if (
    !secret ||
    positionals.length !== 2 ||
    !["host", ...hostOptions].every((name) => values[name])
  ) {
    throw new Error(usage);
  }
  const defaultExecutable = fileURLToPath(new URL("../../build/release/nimbara", import.meta.url));
  const options = {
    host: values.host,
    operationsHost: values.operations,
    gatewayOptions: values["gateway-options"]?.split(",") ?? [],
    secret,
    directory: path.resolve(positionals[1]),
    executable: path.resolve(values.executable ?? defaultExecutable),
    scenarioArguments: [
      path.resolve(positionals[0]),
      ...(values.seed ? [`--seed=${values.seed}`] : []),
    ],
    gathersEvidence: values.gather,
    lossArguments: values["packet-loss"] ? ["--packet-loss"] : [],
    faultArguments: values.faults ? [`--faults=${path.resolve(values.faults)}`] : [],
  };
  for (const name of hostOptions) options[name] = values[name].split(",");
  for (const [name, defaultValue] of Object.entries(numberDefaults)) {
    options[name] = Number(values[name] ?? defaultValue);
    if (!(options[name] > 0) && options[name] !== defaultValue)
      throw new Error(`--${name} is "${values[name]}", expected a positive number`);
  }
  const hosts = [...hostOptions.flatMap((name) => options[name]), options.operationsHost];
  if (!hosts.includes(options.host)) {
    throw new Error(`--host ${options.host} is in none of the lists of hosts`);
  }
  return options;
}

// Returns the servers of all machines, each with its name, role, host, address and arguments.
function listServers(options) {
  const listRole = (role, hosts, firstPort, scheme = "") =>
    hosts.map((host, index) => ({
      name: `${role}-${index}`,
      role,
      index,
      host,
      address: firstPort && `${scheme}${host}:${firstPort + index}`,
    }));
  const replicas = listRole("replica", options.replicas, options["first-port"] + 1);
  const gateways = listRole(
    "gateway",
    options.gateways,
    options["first-port"] + 1 + replicas.length,
    "wss://",
  );
  const shardCount = options["shard-count"];
  const shardSize = replicas.length / shardCount;
  const formatShardOption = (shard) =>
    `--replicas=${joinField(replicas.slice(shard * shardSize, (shard + 1) * shardSize), "address")}`;
  const argumentFactories = {
    replica: ({ name, index, address }) => [
      "log",
      `--address=${address}`,
      `--data-directory=city/data/${name}`,
      `--archive-directory=city/archive/${name}`,
      formatShardOption(Math.floor(index / shardSize)),
    ],
    gateway: ({ address }) => [
      "gateway",
      `--listen=${address}`,
      ...(shardCount > 1 || gateways.length > 2 ? [`--advertise=${address}`] : []),
      formatShardOption(0),
      ...options.gatewayOptions,
    ],
    simulation: ({ name, index }) => [
      "simulate",
      `--name=${name}`,
      formatShardOption(index % shardCount),
    ],
  };
  return [...replicas, ...gateways, ...listRole("simulation", options.nodes)].map((server) => ({
    ...server,
    arguments: [
      ...argumentFactories[server.role](server),
      `--credentials=city/credentials/${server.role}`,
      `--timing-file=${server.name}.timing`,
    ],
  }));
}

// Returns the host of each part of the check. A shard's is that of its replicas with the fewest parts.
function assignParts(options) {
  const hosts = new Map(options.bots.map((host, index) => [`share-${index}`, host]));
  const shardSize = options.replicas.length / options["shard-count"];
  const countParts = (host) => [...hosts.values()].filter((other) => other === host).length;
  for (let shard = 0; shard < options["shard-count"]; ++shard) {
    const candidates = options.replicas.slice(shard * shardSize, (shard + 1) * shardSize);
    hosts.set(`shard-${shard}`, candidates.sort((a, b) => countParts(a) - countParts(b))[0]);
  }
  return hosts;
}

function joinField(servers, field) {
  return servers.map((server) => server[field]).join(",");
}

class Machine {
  constructor(options) {
    this.options = options;
    this.servers = listServers(options);
    this.partHosts = assignParts(options);
    this.coordinator = {
      host: options.bots[0],
      port: options["first-port"],
      secret: options.secret,
    };
    this.exchange = new FileExchange(this.coordinator, ".", options["timeout-s"]);
  }

  // Returns the exit code: on the coordinator that of the check. A failure ends every machine's run.
  async runUntilFailure() {
    const waitForFailure = async () => {
      await new FileExchange(this.coordinator, ".", Infinity).downloadFile("failure");
      return new Error(fs.readFileSync("failure", "utf8"));
    };
    const publishFailure = async (error) => {
      fs.writeFileSync("failure", `${this.options.host} failed: ${error.message}`);
      await new FileExchange(this.coordinator, ".", 1).uploadFile("failure").catch(() => {});
      return error;
    };
    const outcome = await Promise.race([
      this.runRehearsal().catch(publishFailure),
      waitForFailure(),
    ]);
    if (!(outcome instanceof Error)) return outcome;
    await setTimeout(1000); // The coordinator answers the other machines meanwhile.
    throw outcome;
  }

  async runRehearsal() {
    const { host, bots, operationsHost } = this.options;
    const isCoordinator = host === this.coordinator.host;
    if (isCoordinator) await this.prepareCity();
    // After a power loss, the script continues with the data on the disk.
    if (!fs.existsSync("city.ready")) await this.installCity();
    if (!isCoordinator) await serveFiles({ ...this.coordinator, host }, "exchange");
    const shards = [...Array(this.options["shard-count"]).keys()];
    const work = Promise.all([
      isCoordinator ? this.coordinateRun() : 0,
      ...this.servers.map((server) => server.host === host && this.runServer(server)),
      ...bots.map((botHost, index) => botHost === host && this.runBots(index)),
      ...shards.map((shard) => this.isLocal(`shard-${shard}`) && this.checkShard(shard)),
      operationsHost === host && this.runOperations(),
    ]);
    const [exitCode] = await relayMessages(
      "exchange",
      work,
      (part) => !this.isLocal(part),
      (part, name) => this.sendToPart(part, name, "exchange"),
    );
    return exitCode;
  }

  isLocal(part) {
    return this.partHosts.get(part) === this.options.host;
  }

  sendToPart(part, name, directory = ".") {
    const server = { ...this.coordinator, host: this.partHosts.get(part) };
    return new FileExchange(server, directory, this.options["timeout-s"]).uploadFile(name);
  }

  getReplicaShard(index) {
    return Math.floor((index * this.options["shard-count"]) / this.options.replicas.length);
  }

  // Returns the paths of the files, once their machines have sent them to this one.
  async collectFiles(owners, extension) {
    const files = owners.map(({ name }) => `exchange/${name}.${extension}`);
    for (const file of files) {
      if (await waitForLocalFile(file, this.options["timeout-s"] * 1000)) continue;
      throw new Error(`${file} has not arrived within --timeout-s ${this.options["timeout-s"]}`);
    }
    return files;
  }

  runStep(step, stepArguments, runOptions) {
    const { executable, scenarioArguments } = this.options;
    return runCommand(
      [executable, "rehearse", step, ...scenarioArguments, ...stepArguments],
      runOptions,
    );
  }

  selectServers(role) {
    return this.servers.filter((server) => server.role === role);
  }

  async publishText(name, text) {
    fs.writeFileSync(name, text);
    await this.exchange.uploadFile(name);
  }

  async prepareCity() {
    await this.runStep("prepare", [
      "city",
      `--replicas=${joinField(this.selectServers("replica"), "address")}`,
      `--gateways=${joinField(this.selectServers("gateway"), "address")}`,
      "--without-data",
    ]);
    await runCommand(["tar", "--create", "--file=city.tar", "--exclude=authority", "city"]);
    await serveFiles(this.coordinator, "exchange");
    await this.exchange.uploadFile("city.tar");
  }

  // The archive has only the configuration and the credentials.
  async installCity() {
    await this.exchange.downloadFile("city.tar");
    await runCommand(["tar", "--extract", "--file=city.tar"]);
    const replicas = this.selectServers("replica").filter(({ host }) => host === this.options.host);
    if (replicas.length > 0) {
      fs.rmSync("city/data", { recursive: true, force: true });
      await this.runStep("format", ["city", `--replica-indexes=${joinField(replicas, "index")}`]);
    }
    fs.writeFileSync("city.ready", "");
    await runCommand(["sync", "--file-system", "city"]);
  }

  async runServer({ name, role, index, arguments: serverArguments }) {
    const { executable } = this.options;
    const { localUs, referenceUs, errorUs } = await compareClocks(this.coordinator);
    // "#" invalidates a partial line from before a power loss.
    fs.appendFileSync(`${name}.timing`, `#\nclock ${localUs} ${referenceUs} ${errorUs}\n`);
    const server = new SupervisedServer(
      name,
      [executable, ...serverArguments],
      this.options["restart-after-s"],
    );
    await this.exchange.uploadFile(`${name}.pid`);
    await this.exchange.waitForFile("stop");
    // A node would wait for a successor that is stopping too.
    await server.stopServer(role === "simulation" ? "SIGKILL" : "SIGTERM");
    await this.sendToPart("shard-0", `${name}.timing`);
    if (role === "replica") {
      await runCommand(
        [
          executable,
          "dump",
          `city/data/${name}`,
          `--archive-directory=city/archive/${name}`,
          "--format=binary",
        ],
        { stdout: fs.openSync(`${name}.dump`, "w") },
      );
      await this.sendToPart(`shard-${this.getReplicaShard(index)}`, `${name}.dump`);
    }
    const evidence = role === "replica" ? ["timing", "dump"] : ["timing"];
    for (const extension of [...(this.options.gathersEvidence ? evidence : []), "log", "exits"])
      await this.exchange.uploadFile(`${name}.${extension}`);
  }

  listPartArguments() {
    return [`--share-count=${this.options.bots.length}`, "--exchange-directory=exchange"];
  }

  // Shard 0 sends the report to the coordinator.
  async checkShard(shard) {
    const replicas = this.selectServers("replica").filter(
      ({ index }) => this.getReplicaShard(index) === shard,
    );
    await this.exchange.waitForFile("stop");
    const stepArguments = [
      ...this.listPartArguments(),
      `--shard=${shard}`,
      `--dumps=${(await this.collectFiles(replicas, "dump")).join(",")}`,
    ];
    if (shard > 0) return this.runStep("check-shard", stepArguments);
    const timings = await this.collectFiles(this.servers, "timing");
    const exitCode = await this.runStep(
      "check-shard",
      [...stepArguments, `--timings=${timings.join(",")}`, "--report=city-report.json"],
      { stdout: fs.openSync("city-report.txt", "w"), expectedCodes: [0, 1] },
    );
    if (fs.statSync("city-report.json").size === 0) throw new Error("check-shard wrote no report");
    await this.exchange.uploadFile("city-report.json");
    await this.exchange.uploadFile("city-report.txt");
    await this.publishText("city-report.code", `${exitCode}`);
  }

  // Relays the barriers of `rehearse bots` to the coordinator.
  async relayBarriers(name, index) {
    const { localUs, referenceUs } = await compareClocks(this.coordinator);
    for (const barrier of ["login", "load"]) {
      await waitForLocalFile(`${name}.${barrier}.reached`);
      await this.exchange.uploadFile(`${name}.${barrier}.reached`);
      const text = await this.exchange.fetchText(`${barrier}.passed`);
      if (barrier === "login") {
        const fraction = index / Math.max(this.options.bots.length - 1, 1);
        await setTimeout(fraction * this.options["login-spread-s"] * 1000);
      }
      const localTimeS = Number(text) + (localUs - referenceUs) / 1e6;
      writeCompleteFile(`${name}.${barrier}.passed`, `${localTimeS}`);
    }
  }

  async runBots(index) {
    const { bots, lossArguments } = this.options;
    const name = `bots-${index}`;
    const addresses = bots.map((host, share) => `${host}:${this.coordinator.port + share}`);
    await Promise.all([
      this.relayBarriers(name, index),
      this.runStep("bots", [
        "city",
        `--history=${name}.history`,
        `--share-index=${index}`,
        `--share-count=${bots.length}`,
        `--share-addresses=${addresses.join(",")}`,
        `--barrier-prefix=${name}`,
        ...lossArguments,
      ]),
    ]);
    await this.publishText(`${name}.finished`, "");
    // The operator may add to the list of faults until the servers stop.
    await this.exchange.waitForFile("stop");
    await Promise.all([
      this.options.gathersEvidence && this.exchange.uploadFile(`${name}.history`),
      this.runStep("check-share", [
        ...this.listPartArguments(),
        `--share-index=${index}`,
        `--history=${name}.history`,
        ...(index === 0 ? this.options.faultArguments : []),
      ]),
    ]);
  }

  async runOperations() {
    const { executable, host } = this.options;
    const metricsPort = this.coordinator.port + 1 + this.servers.length;
    await this.exchange.waitForFile("login.passed");
    const operations = new Operations(
      executable,
      `${host}:${metricsPort}`,
      this.options["restart-after-s"],
    );
    await this.exchange.waitForFile("operations.stop");
    await this.publishText("operations.json", JSON.stringify(await operations.finishRun()));
  }

  // Returns the failures of the console and the backup. The servers must still run.
  async finishOperations() {
    if (!this.options.operationsHost) return [];
    await this.publishText("operations.stop", "");
    await this.exchange.waitForFile("operations.json");
    return JSON.parse(fs.readFileSync("exchange/operations.json", "utf8"));
  }

  // One argument of `nimbara rehearse check` per line, relative to the run's directory.
  async writeCheckArguments(shares) {
    const lines = [
      ...this.options.scenarioArguments,
      `--histories=${(await this.collectFiles(shares, "history")).join(",")}`,
      `--dumps=${(await this.collectFiles(this.selectServers("replica"), "dump")).join(",")}`,
      `--timings=${(await this.collectFiles(this.servers, "timing")).join(",")}`,
      ...this.options.faultArguments,
    ];
    fs.writeFileSync("check-arguments.txt", `${lines.join("\n")}\n`);
  }

  async coordinateRun() {
    const shares = this.options.bots.map((_, index) => ({ name: `bots-${index}` }));
    const printPhase = (text) => console.error(`[${process.uptime().toFixed(1)} s] ${text}`);
    await this.collectFiles(this.servers, "pid");
    printPhase("all servers have started");
    await this.collectFiles(shares, "login.reached");
    await this.publishText("login.passed", `${Date.now() / 1000}`);
    printPhase("the logins start");
    await this.collectFiles(shares, "load.reached");
    await this.publishText("load.passed", `${Date.now() / 1000 + startDelayS}`);
    printPhase("all bots are ready");
    await this.collectFiles(shares, "finished");
    const operationsFailures = await this.finishOperations();
    await this.publishText("stop", "");
    printPhase("the check starts");
    for (const file of await this.collectFiles(this.servers, "exits"))
      process.stderr.write(fs.readFileSync(file));
    const [codeFile] = await this.collectFiles([{ name: "city-report" }], "code");
    const exitCode = Number(fs.readFileSync(codeFile, "utf8"));
    fs.copyFileSync("exchange/city-report.json", "report.json");
    const table = fs.readFileSync("exchange/city-report.txt");
    await new Promise((resolve) => process.stdout.write(table, resolve));
    printPhase("the check has ended");
    if (this.options.gathersEvidence) await this.writeCheckArguments(shares);
    for (const failure of operationsFailures) console.error(`operations failed: ${failure}`);
    return operationsFailures.length > 0 ? 1 : exitCode;
  }
}

try {
  const options = parseOptions();
  fs.mkdirSync(options.directory, { recursive: true, mode: 0o700 });
  process.chdir(options.directory);
  if (fs.existsSync("finished"))
    throw new Error(`${options.directory} has an earlier run; expected a new directory`);
  const exitCode = await new Machine(options).runUntilFailure();
  fs.writeFileSync("finished", "");
  process.exit(exitCode);
} catch (error) {
  console.error(error.message);
  process.exit(2);
}
