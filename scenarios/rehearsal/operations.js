// The console and the continuous backup that an operator runs beside the servers.
import fs from "node:fs";

import { runCommand, SupervisedServer } from "./processes.js";

const maxHistoryLagS = 10;

// Returns the largest sample of the metric `name` in the Prometheus text `metrics`.
function getMetricMaximum(metrics, name) {
  const samples = [...metrics.matchAll(new RegExp(`^nimbara_${name}(?:{.*})? (\\S+)$`, "gm"))];
  if (samples.length === 0) throw new Error(`the console's metrics lack ${name}`);
  return Math.max(...samples.map(([, value]) => Number(value)));
}

export class Operations {
  #executable;
  #metricsAddress;
  #servers;

  constructor(executable, metricsAddress, restartAfterS) {
    this.#executable = executable;
    this.#metricsAddress = metricsAddress;
    this.#servers = [
      ["console", "city", `--metrics=${metricsAddress}`, "--allow-plaintext-metrics"],
      ["backup", "city", "--continuous", "--output=backups"],
    ].map((command) => new SupervisedServer(command[0], [executable, ...command], restartAfterS));
  }

  // Stops both processes, and returns one message for each failed check.
  async finishRun() {
    const failures = [];
    const recordFailure = (error) => failures.push(error.message);
    await this.#checkHistory().catch(recordFailure);
    for (const server of this.#servers) await server.stopServer("SIGTERM");
    await runCommand([this.#executable, "verify-backup", "backups"]).catch(recordFailure);
    const exits = ["console", "backup"].map((name) => fs.readFileSync(`${name}.exits`, "utf8"));
    return [...exits.join("").split("\n").filter(Boolean), ...failures];
  }

  async #checkHistory() {
    const metrics = await (await fetch(`http://${this.#metricsAddress}/metrics`)).text();
    if (getMetricMaximum(metrics, "history_gaps_total") > 0)
      throw new Error("the history has a gap");
    const lagS = getMetricMaximum(metrics, "history_lag_seconds");
    console.log(`the history is ${lagS} s behind the log`);
    if (lagS > maxHistoryLagS)
      throw new Error(`the history is ${lagS} s behind the log; the limit is ${maxHistoryLagS} s`);
  }
}
