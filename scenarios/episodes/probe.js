#!/usr/bin/env node
// Prints one line per 50 ms slot of the wall clock: the slot, how late this process woke for it in
// ms, and the machine's cumulative stolen and busy CPU ticks. summarize.js reads that output.
import fs from "node:fs";

const slotDurationMs = 50;
const durationS = Number(process.argv[2]);
if (!(durationS > 0)) {
  console.error("usage: probe.js SECONDS > FILE");
  process.exit(2);
}

const getTimeMs = () => performance.timeOrigin + performance.now();
const futex = new Int32Array(new SharedArrayBuffer(4));
const firstSlot = Math.ceil(getTimeMs() / slotDurationMs);
for (let slot = firstSlot; slot < firstSlot + (durationS * 1000) / slotDurationMs; slot++) {
  Atomics.wait(futex, 0, 0, slot * slotDurationMs - getTimeMs());
  const latenessMs = getTimeMs() - slot * slotDurationMs;
  const [user, nice, system, , , irq, softIrq, steal] = fs
    .readFileSync("/proc/stat", "utf8")
    .split(/\s+/, 9)
    .slice(1)
    .map(Number);
  console.log(slot, latenessMs.toFixed(2), steal, user + nice + system + irq + softIrq);
}
