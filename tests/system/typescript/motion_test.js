// Prediction and interpolation against a model of the server, in virtual time.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Track } from "../../../sdk/typescript/dist/interpolation.js";
import { Predictor } from "../../../sdk/typescript/dist/prediction.js";
import { Random } from "../../audit/support.js";

const STEP_MS = 50;
const FRAME_MS = 10;
const SPEED = 5;
const WORLD = { stepDurationMs: STEP_MS, bounds: { minX: -99, minY: -99, maxX: 99, maxY: 99 } };

// Walks east from 100 ms until 2,100 ms. Returns the displayed x at each frame, and the saved one.
function simulateWalk({ oneWayDelay, clockRate = 1, wallX = Infinity, outageTime = Infinity }) {
  const boxes = [{ min: { x: wallX, y: -9, z: -1 }, max: { x: wallX + 1, y: 9, z: 9 } }];
  const surroundings = { world: WORLD, boxes, maxSpeed: 8, clockRate };
  const createMove = (sequence, sendTime, x) => ({
    sequence,
    sendTime,
    velocity: { x, y: 0, z: 0 },
    heading: 0,
  });
  const moves = [createMove(1, 100, SPEED), createMove(2, 2100, 0)];
  const createState = (x, slot, lastMoveSequence) => ({
    pose: { x, y: 0, z: 0, heading: 0 },
    slot,
    lastMoveSequence,
  });
  const predictor = new Predictor();
  let saved = createState(0, 7000, 0);
  predictor.reconcile(saved, surroundings, 0);
  const statesByArrivalTime = new Map();
  const displayed = [];
  for (let now = 0; now < 4000; now += FRAME_MS) {
    for (const move of moves.filter(({ sendTime }) => sendTime === now)) predictor.addMove(move);
    const move = moves.findLast(({ sendTime }) => sendTime + oneWayDelay < now);
    if (move && now % (STEP_MS / clockRate) === 0 && now < outageTime) {
      const x = Math.min(wallX, saved.pose.x + (move.velocity.x * STEP_MS) / 1000);
      saved = createState(x, 7000 + now / STEP_MS, move.sequence);
      statesByArrivalTime.set(now + oneWayDelay, saved);
    }
    if (statesByArrivalTime.has(now))
      predictor.reconcile(statesByArrivalTime.get(now), surroundings, now);
    displayed.push(predictor.getPose(now).x);
  }
  return { displayed, savedX: saved.pose.x };
}

for (const oneWayDelay of [0, 20, 70, 150]) {
  for (const clockRate of [1, 0.5]) {
    test(`prediction hides ${2 * oneWayDelay} ms at clock rate ${clockRate}`, () => {
      const { displayed, savedX } = simulateWalk({ oneWayDelay, clockRate });
      for (const [index, x] of displayed.entries()) {
        const expectedX =
          (SPEED * clockRate * Math.min(2000, Math.max(0, index * FRAME_MS - 100))) / 1000;
        assert.ok(
          Math.abs(x - expectedX) <= 0.26,
          `x is ${x}, not ${expectedX}, at frame ${index}`,
        );
      }
      assert.ok(Math.abs(displayed.at(-1) - savedX) < 0.001);
    });
  }
}

test("prediction stops at a wall", () => {
  const { displayed } = simulateWalk({ oneWayDelay: 150, wallX: 3 });
  assert.ok(Math.abs(Math.max(...displayed) - 3) < 0.01);
});

test("prediction stops 1 s after the last saved pose", () => {
  const { displayed, savedX } = simulateWalk({ oneWayDelay: 20, outageTime: 500 });
  assert.ok(Math.abs(displayed.at(-1) - savedX - SPEED) < 0.001);
});

for (const interval of [50, 200, 500]) {
  test(`interpolation keeps moving with updates every ${interval} ms and jitter`, () => {
    const random = new Random(interval);
    const track = new Track();
    const pose = { x: 0, y: 0, z: 0, heading: 0 };
    const timing = { stepDuration: STEP_MS, midIntervalTicks: 4, farIntervalTicks: 10, clockRate: 1 };
    const addUpdate = (x, index, now) =>
      track.addUpdate({ ...pose, x, velocity: { x: SPEED, y: 0, z: 0 } }, now, { ...timing, slot: (index * interval) / STEP_MS });
    let [updateCount, arrivalTime, previousX] = [0, 0, 0];
    for (let now = 0; now < 20 * interval; now += FRAME_MS) {
      if (now >= arrivalTime) {
        addUpdate((SPEED * interval * updateCount) / 1000, updateCount, now);
        arrivalTime = ++updateCount * interval + random.drawInteger(0, 20);
      }
      const speed = ((track.samplePose(now, pose).x - previousX) * 1000) / FRAME_MS;
      previousX = pose.x;
      if (updateCount > 5)
        assert.ok(Math.abs(speed / SPEED - 1) < 0.25, `speed ${speed} at ${now} ms`);
    }
    addUpdate(500, 20, 20 * interval);
    assert.equal(track.samplePose(20 * interval, pose).x, 500);
  });
}
