// Runs scenarios/rehearsal/run.js for three machines, which are addresses of the loopback network.
import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { fileURLToPath } from "node:url";

const script = fileURLToPath(new URL("../../../scenarios/rehearsal/run.js", import.meta.url));
const directory = fs.mkdtempSync(path.join(os.tmpdir(), "nimbara-rehearsal-"));
process.on("exit", () => fs.rmSync(directory, { recursive: true }));
const scenarioFile = path.join(directory, "scenario.toml");
fs.writeFileSync(
  scenarioFile,
  `format_version = 1
name = "machines"
seed = 1
run = { duration_s = 6, drain_s = 2, light_bots = true }
deployment = { shard_count = 2, simulation_node_count = 2, log_replica_count = 3, gateway_count = 1 }
city = { width_m = 1000, height_m = 1000 }
objects = { player_character = 8, npc_pedestrian = 200 }
cohorts = [{ name = "players", player_count = 8, spawn_zone = "city" }]
movement_phases = [{ cohorts = ["players"], window_s = [0, 6], pattern = "wander" }]
pass = { promises = "all" }
`,
);
// Concurrent test runs use other addresses, so that their ports don't clash.
const subnet = `127.${randomInt(1, 255)}.${randomInt(255)}`;
const [first, second, third] = [1, 2, 3].map((number) => `${subnet}.${number}`);

async function runMachine(host, secret = "secret", ...extraArguments) {
  const child = spawn(
    script,
    [
      scenarioFile,
      path.join(directory, `${host}-${secret}`),
      `--host=${host}`,
      "--shard-count=2",
      "--gather",
      `--replicas=${first},${second},${third},${first},${second},${third}`,
      `--gateways=${second}`,
      `--nodes=${third},${third}`,
      `--bots=${first},${second}`,
      `--operations=${third}`,
      `--executable=${process.argv[2]}`,
      "--timeout-s=120",
      ...extraArguments,
    ],
    { stdio: "inherit", env: { ...process.env, NIMBARA_REHEARSAL_SECRET: secret } },
  );
  return (await once(child, "exit"))[0];
}

const exitCodes = await Promise.all([
  runMachine(first),
  runMachine(second),
  runMachine(third),
  runMachine(third, "mistyped"),
]);
const report = JSON.parse(fs.readFileSync(path.join(directory, `${first}-secret/report.json`)));
assert.deepEqual(exitCodes, [report.verdict === "pass" ? 0 : 1, 0, 0, 2]);
const operationsFile = path.join(directory, `${first}-secret/exchange/operations.json`);
assert.deepEqual(JSON.parse(fs.readFileSync(operationsFile)), []);
assert.notDeepEqual(fs.readdirSync(path.join(directory, `${third}-secret/backups`)), []);
for (const promise of ["P2", "P3", "P7"]) assert.notEqual(report.promises[promise], "violated");
assert.equal(Object.keys(report.processes).length, 9);
assert.ok(report.metrics.client_to_node_move_p50_ms > 0);
assert.ok("gateway_to_client_p50_ms" in report.processes["gateway-0"]);

// One process must find the same in the gathered evidence.
const cwd = path.join(directory, `${first}-secret`);
const checkArguments = fs.readFileSync(path.join(cwd, "check-arguments.txt"), "utf8").split("\n");
spawnSync(
  path.resolve(process.argv[2]),
  ["rehearse", "check", ...checkArguments.filter(Boolean), "--report=gathered.json"],
  { cwd },
);
const expectedReport = JSON.parse(fs.readFileSync(path.join(cwd, "gathered.json")));
assert.deepEqual(report.promises, expectedReport.promises);
assert.deepEqual(report.action_classes, expectedReport.action_classes);
assert.deepEqual(Object.keys(report.metrics), Object.keys(expectedReport.metrics));
for (const [name, expected] of Object.entries(expectedReport.metrics)) {
  assert.ok(Math.abs(report.metrics[name] - expected) <= 1e-9 * Math.abs(expected), name);
}

// A machine that fails ends the others' runs, and they name it.
const failedCodes = await Promise.all([
  runMachine(first, "failing"),
  runMachine(second, "failing"),
  runMachine(third, "failing", "--executable=/bin/false"),
]);
assert.deepEqual(failedCodes, [2, 2, 2]);
const failure = fs.readFileSync(path.join(directory, `${second}-failing/failure`), "utf8");
assert.match(failure, new RegExp(`^${third} failed: /bin/false rehearse format`));
