// Measures each partition's clock rate by the times of its saved steps.
const STEP_DURATION_MS = 50;
const WINDOW_DURATION_MS = 4000;
const MIN_OVERLOADED_RATE = 0.1;
// Limits the stall in each window, as by a handoff or a slow sync.
const MAX_STALL_MS = 1000;

function isAffectedBy({ shard, nodeName }, fault) {
  return fault.target === nodeName || fault.shard === shard || fault.stopsEveryProcess || fault.isExternal;
}

export class ClockChecks {
  // By partition and session. An overloaded region's is by its fault, since it changes partitions.
  #windows = new Map();

  constructor(replay, observer) {
    Object.assign(this, { replay }, observer);
  }

  checkStep(batch) {
    const { wallTime, objects } = this.replay;
    const faults = this.listFaults(wallTime, wallTime);
    const overload = faults.find(({ overloadedObject }) => {
      const object = objects.get(overloadedObject);
      return object?.shard === batch.shard && object.partition === batch.partition;
    });
    const name = `partition ${batch.partition} of session ${batch.session} in shard ${batch.shard}`;
    if (overload) this.#windows.delete(name);
    if (wallTime > overload?.endTime) return;
    const key = overload ?? name;
    const window = this.#windows.get(key);
    if (window) {
      window.stepCount++;
      if (wallTime - window.startTime < WINDOW_DURATION_MS) return;
      if (!this.listFaults(window.startTime, wallTime).some((fault) => !fault.overloadedObject && isAffectedBy(batch, fault)))
        this.#checkWindow(name, window, overload !== undefined);
    }
    this.#windows.set(key, { startTime: wallTime, stepCount: 0 });
  }

  #checkWindow(name, { startTime, stepCount }, isOverloaded) {
    const [gameDurationMs, durationMs] = [stepCount * STEP_DURATION_MS, this.replay.wallTime - startTime];
    const rate = gameDurationMs / durationMs;
    this.count(isOverloaded ? "overloaded rate" : "usual rate");
    if (gameDurationMs < (isOverloaded ? MIN_OVERLOADED_RATE : 1) * (durationMs - MAX_STALL_MS))
      this.reportTiming("P9", `${name} has the measured clock rate ${rate.toFixed(3)}`, startTime);
  }
}
