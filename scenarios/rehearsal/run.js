#!/usr/bin/env node
// One machine's part of a rehearsal; see docs/internals/scenarios.md. Every machine gets the same arguments
// except --host. The first host of --bots coordinates: it prepares the city and prints the report.
import fs from "node:fs";
import path from "node:path";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";

import { compareClocks } from "./clock.js";
import { FileExchange, serveFiles } from "./file_exchange.js";
import { Operations } from "./operations.js";
import { runCommand, SupervisedServer } from "./processes.js";

const usage = `usage: NIMBARA_REHEARSAL_SECRET=TEXT run.js SCENARIO DIRECTORY --host HOST
  --replicas HOSTS --gateways HOSTS --nodes HOSTS --bots HOSTS [OPTION...]

  --executable FILE    The nimbara binary (build/release/nimbara)
  --seed N             Replaces the scenario's seed
  --shard-count N      Must equal the scenario's (1)
  --first-port N       The coordinator's port; replicas and then gateways take the next ones (7100)
  --setup-s N          Seconds from the start of the last server until the load (30)
  --restart-after-s N  Seconds until a server that has exited is restarted (5)
  --timeout-s N        The longest wait for another machine, or for the end of the load (3600)
  --faults FILE        The list of injected faults, which the coordinator reads after the load
  --operations HOST    Runs the console and a continuous backup there, and checks both

The exit code is that of nimbara bench, or 2 if a step before the check failed.`;
const hostOptions = ["replicas", "gateways", "nodes", "bots"];
const numberDefaults = {
  "shard-count": 1,
  "first-port": 7100,
  "setup-s": 30,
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
    options: Object.fromEntries(names.map((name) => [name, { type: "string" }])),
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
    faultArguments: values.faults ? [`--faults=${path.resolve(values.faults)}`] : [],
  };
  for (const name of hostOptions) options[name] = values[name].split(",");
  for (const [name, defaultValue] of Object.entries(numberDefaults)) {
    options[name] = Number(values[name] ?? defaultValue);
    if (!(options[name] > 0))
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

function joinField(servers, field) {
  return servers.map((server) => server[field]).join(",");
}

class Machine {
  constructor(options) {
    this.options = options;
    this.servers = listServers(options);
    this.coordinator = {
      host: options.bots[0],
      port: options["first-port"],
      secret: options.secret,
    };
    this.exchange = new FileExchange(this.coordinator, ".", options["timeout-s"]);
  }

  // Returns the exit code: on the coordinator that of the check.
  async runRehearsal() {
    const { host, bots, operationsHost } = this.options;
    const isCoordinator = host === this.coordinator.host;
    if (isCoordinator) await this.prepareCity();
    // After a power loss, the script continues with the data on the disk.
    if (!fs.existsSync("city")) {
      await this.exchange.downloadFile("city.tar");
      await runCommand(["tar", "--extract", "--file=city.tar"]);
      await runCommand(["sync", "--file-system", "city"]);
    }
    const [exitCode] = await Promise.all([
      isCoordinator ? this.coordinateRun() : 0,
      ...this.servers.map((server) => server.host === host && this.runServer(server)),
      ...bots.map((botHost, index) => botHost === host && this.runBots(index)),
      operationsHost === host && this.runOperations(),
    ]);
    return exitCode;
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
    ]);
    await runCommand(["tar", "--create", "--file=city.tar", "--exclude=authority", "city"]);
    await serveFiles(this.coordinator, "exchange");
    await this.exchange.uploadFile("city.tar");
  }

  async runServer({ name, role, arguments: serverArguments }) {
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
      await this.exchange.uploadFile(`${name}.dump`);
    }
    for (const extension of ["log", "timing", "exits"])
      await this.exchange.uploadFile(`${name}.${extension}`);
  }

  async runBots(index) {
    await this.publishText(`bots-${index}.ready`, "");
    await this.exchange.downloadFile(`bots-${index}.start`);
    await this.runStep("bots", [
      "city",
      `--history=bots-${index}.history`,
      `--share-index=${index}`,
      `--share-count=${this.options.bots.length}`,
      `--start-time=${fs.readFileSync(`bots-${index}.start`, "utf8")}`,
    ]);
    await this.exchange.uploadFile(`bots-${index}.history`);
  }

  async runOperations() {
    const { executable, host } = this.options;
    const metricsPort = this.coordinator.port + 1 + this.servers.length;
    await this.exchange.waitForFile("bots-0.start");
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

  async coordinateRun() {
    const shares = this.options.bots.map((_, index) => ({ name: `bots-${index}` }));
    // Returns the files' paths on the coordinator.
    const collectFiles = async (owners, extension) => {
      for (const { name } of owners) await this.exchange.waitForFile(`${name}.${extension}`);
      return owners.map(({ name }) => `exchange/${name}.${extension}`);
    };
    await collectFiles(this.servers, "pid");
    await collectFiles(shares, "ready");
    const startTimeS = Date.now() / 1000 + this.options["setup-s"];
    for (const { name } of shares) await this.publishText(`${name}.start`, `${startTimeS}`);
    const histories = await collectFiles(shares, "history");
    const operationsFailures = await this.finishOperations();
    await this.publishText("stop", "");
    for (const file of await collectFiles(this.servers, "exits"))
      process.stderr.write(fs.readFileSync(file));
    const checkArguments = [
      `--histories=${histories.join(",")}`,
      `--dumps=${(await collectFiles(this.selectServers("replica"), "dump")).join(",")}`,
      `--timings=${(await collectFiles(this.servers, "timing")).join(",")}`,
      "--report=report.json",
      ...this.options.faultArguments,
    ];
    const exitCode = await this.runStep("check", checkArguments, { expectedCodes: [0, 1] });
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
  const exitCode = await new Machine(options).runRehearsal();
  fs.writeFileSync("finished", "");
  process.exit(exitCode);
} catch (error) {
  console.error(error.message);
  process.exit(2);
}
