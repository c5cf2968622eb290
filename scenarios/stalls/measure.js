#!/usr/bin/env node
// Measures the stall that each kind of fault causes, over repeated injections at festival load.
import { spawnSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";

const rootDirectory = fileURLToPath(new URL("../..", import.meta.url));
// Leaves one steady 5 s interval for the clock rate.
const firstInjectionS = 7;
// The report attributes samples to a fault from 1 s before its start until 5 s after its end.
const separationS = 6;
// Varies the phase of the tick at which the fault starts.
const phaseShiftS = 0.013;
// Over twice the failure detectors' timeouts, so that no fault ends before it is detected.
const faultDurationS = 1.5;

const node = "simulation_node_with_most_moving_objects";
const leader = "log_leader";
const gateway = "gateway_with_most_sessions";
const kill = { action: "kill", restart_after_s: 1 };
const pause = { action: "pause", duration_s: faultDurationS };
const partition = { action: "partition", duration_s: faultDurationS };
const faults = {
  kill_node: { ...kill, target: node },
  pause_node: { ...pause, target: node },
  partition_node: { ...partition, target: node },
  kill_leader: { ...kill, target: leader },
  pause_leader: { ...pause, target: leader },
  partition_leader: { ...partition, target: leader },
  kill_gateway: { ...kill, target: gateway },
  pause_gateway: { ...pause, target: gateway },
  partition_gateway: { ...partition, target: gateway },
  reclaim_node: { action: "reclaim", target: node, notice_s: 2, restart_after_s: 0 },
  wipe_disk: { action: "wipe_disk", target: leader, precondition: "replicas_in_sync" },
  power_loss: { ...kill, action: "power_loss", target: leader },
  delay_disk: { ...pause, action: "delay_disk", target: leader, fsync_delay_ms: 1000 },
  fail_disk_writes: { action: "fail_disk_writes", target: leader, error: "ENOSPC", duration_s: 0.5 },
};

const usage = `Usage: measure.js [OPTION...] [KIND_OR_FILE...]

For each kind of fault, writes a scenario derived from festival.toml, runs \`nimbara bench\` on it, and
prints one row of a Markdown table. An argument may also be a scenario file, or a JSON report to
summarize. The default is every kind: ${Object.keys(faults).join(", ")}.

  --executable FILE             default build/release/nimbara
  --output-directory DIRECTORY  receives each scenario, log and report; default build/stalls
  --injection-count COUNT       default 20
  --write-only                  write the scenarios, run none`;

function replaceRequired(text, [pattern, replacement]) {
  const expression = new RegExp(pattern, "gms");
  if (!expression.test(text)) throw new Error(`festival.toml has no match for ${pattern}`);
  return text.replace(expression, replacement);
}

function makeScenario(kind, injectionCount) {
  const { duration_s: injectionS = faults[kind].notice_s ?? 0, ...keys } = faults[kind];
  const fault = {
    ...keys,
    name: kind,
    at_s: firstInjectionS,
    repeat_period_s: injectionS + separationS + phaseShiftS,
    durations_s: Array(injectionCount).fill(injectionS),
  };
  const durationS = Math.ceil(firstInjectionS + fault.repeat_period_s * injectionCount);
  const pairs = Object.entries(fault).map(([key, value]) => `${key} = ${JSON.stringify(value)}`);
  return [
    [/^#.*?^(format_version)/, "$1"],
    [/^name = "festival"/, `name = "${kind}"`],
    [/duration_s = 120/, `duration_s = ${durationS}`],
    [/(player_count = 400, spawn_zone = )"old_town"/, '$1"plaza"'],
    [/^[^\n]*pattern = "disperse"[^\n]*\n/, ""],
    [/window_s = \[0, \d+\]/, `window_s = [0, ${durationS}]`],
    [/^faults = \[.*?^\]/, `faults = [{ ${pairs.join(", ")} }]`],
    [/^[^\n]*"owned_object_count_at_kill"[^\n]*\n/, ""],
  ].reduce(replaceRequired, fs.readFileSync(`${rootDirectory}/scenarios/festival.toml`, "utf8"));
}

function formatSpread(injections, metric) {
  const values = injections.flatMap((injection) => injection[metric] ?? []);
  if (values.length === 0) return "no sample";
  values.sort((left, right) => left - right);
  const median = (values[(values.length - 1) >> 1] + values[values.length >> 1]) / 2;
  const formatValue = (value) => (value > 1e15 ? "inf" : value.toFixed(0));
  return [values[0], median, values.at(-1)].map(formatValue).join(" / ");
}

function printRow(...cells) {
  console.log(`| ${cells.join(" | ")} |`);
}

function printReport(report) {
  for (const name of new Set(report.faults.map((fault) => fault.name))) {
    const injections = report.faults.filter(
      (fault) => fault.name === name && fault.status !== "skipped",
    );
    printRow(
      `\`${name}\``,
      injections.length,
      formatSpread(injections, "stall_max_ms"),
      formatSpread(injections, "unaffected_stall_max_ms"),
      report.verdict,
    );
  }
}

function getSourceFile(source, options) {
  if (!Object.hasOwn(faults, source)) return source;
  const file = path.join(options.outputDirectory, `${source}.toml`);
  fs.writeFileSync(file, makeScenario(source, options.injectionCount));
  return file;
}

// Returns the report's text, which is empty if the run ended with an error.
function runScenario(executable, scenarioFile, reportFile, logFile) {
  fs.writeFileSync(reportFile, "");
  const log = fs.openSync(logFile, "w");
  const { error } = spawnSync(executable, ["bench", scenarioFile, "--report", reportFile], {
    stdio: ["ignore", log, log],
  });
  fs.closeSync(log);
  if (error) throw error;
  const text = fs.readFileSync(reportFile, "utf8");
  return text && Object.keys(JSON.parse(text).metrics).length > 0 ? text : "";
}

// Prints the rows of a scenario file or a report. Returns whether its verdict is pass.
function measureFile(file, options) {
  const { name, ext: extension } = path.parse(file);
  const prefix = path.join(options.outputDirectory, name);
  const text =
    extension === ".json"
      ? fs.readFileSync(file, "utf8")
      : runScenario(options.executable, file, `${prefix}.json`, `${prefix}.log`);
  if (text === "") {
    printRow(`\`${name}\``, 0, "", "", `error: ${prefix}.log`);
    return false;
  }
  const report = JSON.parse(text);
  printReport(report);
  return report.verdict === "pass";
}

function parseOptions() {
  const { values, positionals } = parseArgs({
    allowPositionals: true,
    options: {
      executable: { type: "string", default: path.join(rootDirectory, "build/release/nimbara") },
      "output-directory": { type: "string", default: path.join(rootDirectory, "build/stalls") },
      "injection-count": { type: "string", default: "20" },
      "write-only": { type: "boolean" },
      help: { type: "boolean", short: "h" },
    },
  });
  if (!/^[1-9]\d*$/.test(values["injection-count"])) {
    throw new Error(`--injection-count is ${values["injection-count"]}, expected a positive integer`);
  }
  for (const source of positionals) {
    if (!Object.hasOwn(faults, source) && !fs.existsSync(source)) {
      throw new Error(`${source} is neither a kind of fault nor a file`);
    }
  }
  return {
    sources: positionals.length > 0 ? positionals : Object.keys(faults),
    executable: values.executable,
    outputDirectory: values["output-directory"],
    injectionCount: Number(values["injection-count"]),
    isWriteOnly: values["write-only"],
    isHelpRequested: values.help,
  };
}

function runCommand(options) {
  if (options.isHelpRequested) {
    console.log(usage);
    return 0;
  }
  fs.mkdirSync(options.outputDirectory, { recursive: true });
  const files = options.sources.map((source) => getSourceFile(source, options));
  if (options.isWriteOnly) return 0;
  printRow("Fault", "Injections", "Stall, ms: min / median / max", "Of unaffected players", "Verdict");
  console.log("|---|---|---|---|---|");
  return files.map((file) => measureFile(file, options)).every(Boolean) ? 0 : 1;
}

try {
  process.exitCode = runCommand(parseOptions());
} catch (error) {
  console.error(`measure.js: ${error.message}`);
  process.exitCode = 2;
}
