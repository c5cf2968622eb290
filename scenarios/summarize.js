#!/usr/bin/env node
// Runs the named scenarios in turn, and prints one line for each. Reports and logs are kept in
// build/summaries.
import { spawnSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";

const rootDirectory = fileURLToPath(new URL("..", import.meta.url));
const metricsByLabel = {
  observer: "observer_latency_p99_ms",
  move: "move_latency_p99_ms",
  stall: "stall_max_ms",
  cores: "system_cpu_cores_mean",
  cpu_us: "system_cpu_us_per_player_second",
  memory: "system_memory_peak_mib",
  plaza_downlink: "client_downlink_mean_bytes_per_s:plaza",
  step: "server_stage_step_p99_ms",
  commit: "server_stage_commit_p99_ms",
  frame_wait: "server_stage_frame_wait_p99_ms",
  frame_round: "server_stage_frame_round_p99_ms",
  log_bytes: "log_bytes_per_movement_event",
  steering: "steering_step_fraction",
  lag: "generator_lag_p99_ms",
  decode: "generator_decode_lag_p99_ms",
  bot_cores: "generator_cpu_cores_mean",
};

function formatNumber(value) {
  return value === null ? "none" : Number(value.toPrecision(4)).toString();
}

function formatSummary({ verdict, metrics, promises, criteria }) {
  const figures = Object.entries(metricsByLabel)
    .filter(([, metric]) => metric in metrics)
    .map(([label, metric]) => `${label}=${formatNumber(metrics[metric])}`);
  const failures = [
    ...Object.keys(promises).filter((promise) => promises[promise] === "violated"),
    ...criteria
      .filter((criterion) => !criterion.passed)
      .map(({ metric, filters, value }) => {
        const fault = /faults=(\S+)/.exec(filters ?? "")?.[1];
        return `${fault ?? metric}=${formatNumber(value)}`;
      }),
  ];
  return [verdict, ...figures, ...(failures.length > 0 ? ["failed:", ...failures] : [])].join(" ");
}

// Returns whether the run produced a report.
function runScenario(argument, { executable, seed }) {
  const name = path.basename(argument, ".toml");
  const file = argument === name ? path.join(rootDirectory, "scenarios", `${name}.toml`) : argument;
  const outputPrefix = path.join(rootDirectory, "build", "summaries", name);
  const reportFile = `${outputPrefix}.json`;
  fs.mkdirSync(path.dirname(outputPrefix), { recursive: true });
  fs.rmSync(reportFile, { force: true });
  const startTimeMs = Date.now();
  const seedArguments = seed === undefined ? [] : ["--seed", seed];
  const run = spawnSync(executable, ["bench", file, "--report", reportFile, ...seedArguments], {
    encoding: "utf8",
  });
  if (run.error) throw run.error;
  fs.writeFileSync(`${outputPrefix}.log`, run.stderr + run.stdout);
  const reportText = fs.existsSync(reportFile) ? fs.readFileSync(reportFile, "utf8") : "";
  const report = JSON.parse(reportText || "{}");
  const hasMetrics = Object.keys(report.metrics ?? {}).length > 0;
  const summary = hasMetrics
    ? formatSummary(report)
    : `no report (${run.signal ?? run.status}): ${run.stderr.trim().split("\n").at(-1)}`;
  console.log(`${name} ${Math.round((Date.now() - startTimeMs) / 1000)}s ${summary}`);
  return hasMetrics;
}

const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    executable: { type: "string", default: path.join(rootDirectory, "build/release/nimbara") },
    seed: { type: "string" },
  },
});
if (positionals.length === 0) {
  console.error("usage: summarize.js [--executable FILE] [--seed N] NAME_OR_FILE...");
  process.exitCode = 2;
}
for (const argument of positionals) {
  if (!runScenario(argument, values)) process.exitCode = 1;
}
