// The test vectors of displayed poses and corrections; see ../sdk/motion_vectors_test.cpp.
import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { CorrectionDetector } from "../../../sdk/typescript/dist/correction.js";
import { Track } from "../../../sdk/typescript/dist/interpolation.js";

const readCases = (name) => JSON.parse(fs.readFileSync(new URL(`../sdk/${name}.json`, import.meta.url)));
const parseVector = ([x, y, z]) => ({ x, y, z });
const parsePose = (pose) => ({
  ...parseVector(pose.position),
  heading: ((pose.heading_degrees ?? 0) * Math.PI) / 180,
  slot: pose.slot,
});
const parseLocation = ({ x, instance = 0 }) => ({ x, y: 0, z: 0, heading: 0, instance });

for (const { name, clock_rate: clockRate = 1, steps } of readCases("interpolation")) {
  test(name, () => {
    const timing = { stepDuration: 50, midIntervalTicks: 4, farIntervalTicks: 10, clockRate };
    const track = new Track();
    for (const { at_ms: now, saved, expected } of steps) {
      if (saved) {
        track.addUpdate({ ...parsePose(saved), velocity: parseVector(saved.velocity) }, now, { ...timing, slot: saved.slot });
        continue;
      }
      const displayed = track.samplePose(now, { slot: track.sampleSlot(now) });
      for (const [key, value] of Object.entries(parsePose(expected))) {
        assert.ok(Math.abs(displayed[key] - value) < 1e-6, `${key} is ${displayed[key]}, not ${value}, at ${now} ms`);
      }
    }
  });
}

for (const { name, has_level: hasLevel, steps } of readCases("correction")) {
  test(name, () => {
    const detector = new CorrectionDetector();
    const detectCorrection = (saved) =>
      detector.detectCorrection({ location: parseLocation(saved), tick: saved.tick, lastMoveSequence: saved.sequence, isMoving: saved.is_moving }, hasLevel);
    assert.equal(detectCorrection({ tick: 1, sequence: 0, x: 0 }), false);
    for (const step of steps) {
      if (step.report) detector.addReport(step.report.sequence, parseLocation(step.report));
      else assert.equal(detectCorrection(step.saved), step.is_correction, JSON.stringify(step));
    }
  });
}
