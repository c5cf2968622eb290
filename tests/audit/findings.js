// The violations and event counts of one check of a record.
export const MAX_DELAY_MS = 5000;

// Returns whether `outage`, a fault that exceeds a single failure, stalls work that needs `shards`.
function isStalledBy(outage, shards) {
  if (outage.shard === undefined) return true;
  return shards.includes(outage.shard) && (!outage.isShardRunning || new Set(shards).size > 1);
}

export class Findings {
  violations = [];
  counts = new Map();
  maxDelays = new Map();
  position = "";

  constructor(faults) {
    this.faults = faults;
  }

  report = (promise, text, time) => {
    this.violations.push({ promise, text, position: this.position, time });
  };

  // For a violation that a starved machine can cause in a correct system.
  reportTiming = (promise, text, time) => {
    this.violations.push({ promise, text, position: this.position, time, isTiming: true });
  };

  count = (event) => {
    this.counts.set(event, (this.counts.get(event) ?? 0) + 1);
  };

  // Returns the faults that overlap the interval, or that ended at most MAX_DELAY_MS before it.
  listFaults = (startTime, endTime) =>
    this.faults.filter((fault) => fault.startTime <= endTime && startTime <= fault.endTime + MAX_DELAY_MS);

  // The time inside a fault that exceeds a single failure does not count, if it stalls the shards
  // that `listShards(fault)` returns.
  checkDelay = (promise, describe, startTime, endTime, listShards) => {
    if (endTime - startTime <= Math.min(this.maxDelays.get(promise) ?? 0, MAX_DELAY_MS)) return;
    let delay = endTime - startTime;
    for (const fault of this.faults) {
      if (!fault.exceedsSingleFailure || fault.startTime > endTime || fault.endTime < startTime)
        continue;
      if (!isStalledBy(fault, listShards(fault))) continue;
      delay -= Math.min(endTime, fault.endTime) - Math.max(startTime, fault.startTime);
    }
    this.maxDelays.set(promise, Math.max(delay, this.maxDelays.get(promise) ?? 0));
    if (delay > MAX_DELAY_MS)
      this.reportTiming(promise, `${describe()} takes ${delay.toFixed()} ms`, startTime);
  };

  print() {
    const { counts, maxDelays, violations, faults } = this;
    const formatEntries = (map) =>
      [...map].sort().map(([key, value]) => `${key} ${value.toFixed()}`);
    console.log(`Events: ${formatEntries(counts).join(", ")}`);
    console.log(`Longest delays in ms: ${formatEntries(maxDelays).join(", ")}`);
    const getLabel = ({ promise, isTiming }) => (isTiming ? `${promise} (timing)` : promise);
    for (const label of new Set(violations.map(getLabel))) {
      const matches = violations.filter((violation) => getLabel(violation) === label);
      console.log(`${label} is violated ${matches.length} times:`);
      const stride = Math.ceil(matches.length / 8);
      for (const { text, position, time } of matches.filter((_, index) => index % stride === 0)) {
        const fault = faults.findLast(({ startTime }) => startTime <= time + 500);
        const context = fault
          ? `${((time - fault.startTime) / 1000).toFixed(1)} s after ${fault.name} of ${fault.target}`
          : position;
        console.log(`  ${text}, ${context}${time ? `, ${new Date(time).toISOString()}` : ""}`);
      }
    }
  }
}
