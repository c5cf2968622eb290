#!/usr/bin/env node
// Prints the lengths of the slow episodes in outputs of probe.js, and their correlation between
// machines. A second is slow if a wake-up in it exceeds the threshold.
import fs from "node:fs";

const slotsPerSecond = 20;
// Slow seconds at most this far apart belong to one episode.
const maxGapS = 2;
const lengthClassesS = [1, 3, 10, 30, Infinity];

const addValues = (values) => values.reduce((sum, value) => sum + value, 0);

function readMachine(file, thresholdMs) {
  const rows = fs
    .readFileSync(file, "utf8")
    .trim()
    .split("\n")
    .map((line) => line.split(" ").map(Number));
  const [stolenTicks, busyTicks] = [2, 3].map((column) => rows.at(-1)[column] - rows[0][column]);
  const lateSeconds = rows
    .filter(([, latenessMs]) => latenessMs > thresholdMs)
    .map(([slot]) => Math.floor(slot / slotsPerSecond));
  return {
    file,
    durationS: rows.length / slotsPerSecond,
    stealPercent: (100 * stolenTicks) / (stolenTicks + busyTicks),
    lateSeconds, // One element per late slot.
    slowSeconds: new Set(lateSeconds),
  };
}

function findEpisodes({ lateSeconds }) {
  const episodes = [];
  for (const second of lateSeconds) {
    if (!(second - episodes.at(-1)?.last <= maxGapS)) episodes.push({ first: second, lateSlotCount: 0 });
    episodes.at(-1).last = second;
    episodes.at(-1).lateSlotCount++;
  }
  return episodes;
}

// Pearson's coefficient of the two machines' slow seconds; NaN if either has none.
function computeCorrelation(first, second) {
  const durationS = Math.max(first.durationS, second.durationS);
  const [p, q] = [first, second].map(({ slowSeconds }) => slowSeconds.size / durationS);
  const sharedCount = [...first.slowSeconds].filter((time) => second.slowSeconds.has(time)).length;
  return (sharedCount / durationS - p * q) / Math.sqrt(p * (1 - p) * q * (1 - q));
}

const [threshold, ...files] = process.argv.slice(2);
if (!(Number(threshold) > 0) || files.length === 0) {
  console.error("usage: summarize.js THRESHOLD_MS FILE...");
  process.exit(2);
}
const machines = files.map((file) => readMachine(file, Number(threshold)));
for (const { file, durationS, stealPercent, lateSeconds } of machines) {
  const latePercent = (100 * lateSeconds.length) / (durationS * slotsPerSecond);
  console.log(`${file}: ${stealPercent.toFixed(1)}% of its CPU demand stolen, ${latePercent.toFixed(2)}% late slots`);
}
const episodes = machines.flatMap(findEpisodes);
for (const limitS of lengthClassesS) {
  const members = episodes.filter(({ first, last }) => lengthClassesS.find((limit) => last - first < limit) === limitS);
  const lateSlotCount = addValues(members.map((episode) => episode.lateSlotCount));
  console.log(`episodes of up to ${limitS} s: ${members.length}, with ${lateSlotCount} late slots`);
}
const correlations = machines
  .flatMap((machine, index) => machines.slice(0, index).map((other) => computeCorrelation(machine, other)))
  .filter(Number.isFinite)
  .sort((a, b) => a - b);
const [median, maximum] = [correlations[correlations.length >> 1], correlations.at(-1)];
console.log(`correlation of ${correlations.length} pairs: median ${median?.toFixed(2)}, maximum ${maximum?.toFixed(2)}`);
