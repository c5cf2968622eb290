// The page's jitter buffer, on scripted arrival times.
import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { buildSync } from "esbuild";

const entryPoints = [fileURLToPath(new URL("../../../web/play/voice/jitter_buffer.ts", import.meta.url))];
const { outputFiles } = buildSync({ entryPoints, format: "esm", write: false });
const { JitterBuffer } = await import(`data:text/javascript,${encodeURIComponent(outputFiles[0].text)}`);

// `frames` has pairs of a sequence and an arrival time. Returns the played ones, and checks that none overlaps or starts in the past.
function playFrames(frames) {
  const buffer = new JitterBuffer();
  const played = [];
  for (const [sequence, arrivalTime] of frames) {
    const startTime = buffer.scheduleFrame(sequence >>> 0, arrivalTime);
    if (startTime === undefined) continue;
    const gap = startTime - (played.at(-1)?.startTime ?? -Infinity) - 0.02;
    assert.ok(gap > -1e-6 && startTime >= arrivalTime, `frame ${sequence} starts at ${startTime}`);
    played.push({ sequence, startTime, hasGap: gap > 1e-6, wait: startTime - arrivalTime });
  }
  return played;
}

const makeFrames = (count, getFrame) => Array.from({ length: count }, (_, index) => getFrame(index));

test("a steady stream plays without a gap after 30 ms, also across the wrap of its sequence", () => {
  const played = playFrames(makeFrames(500, (index) => [2 ** 32 - 250 + index, index * 0.02]));
  assert.equal(played.length, 500);
  assert.ok(played.slice(1).every(({ hasGap, wait }) => !hasGap && wait < 0.031));
});

test("it grows with the jitter, and shrinks after it", () => {
  // For 10 s, the frames arrive in bursts of 200 ms.
  const played = playFrames(makeFrames(1500, (index) => [index, (index < 500 ? Math.ceil(index / 10) * 10 : index) * 0.02]));
  assert.equal(played.filter(({ hasGap }) => hasGap).length, 2);
  assert.ok(played.at(-1).wait < 0.1);
  assert.ok(played.length > 1485);
});

test("it drops repeated and very late frames, and follows a restarted or a fast speaker", () => {
  assert.deepEqual(playFrames([[5, 0], [5, 0], [4, 0], [6, 0.6], [40, 0.7]]).map(({ sequence }) => sequence), [5, 40]);
  assert.equal(playFrames([[90_000, 0], [1, 1], [2, 1.02]]).length, 3);
  assert.ok(playFrames([[1000, 0], ...makeFrames(100, (index) => [index, 1 + index * 0.02])]).length > 70);
  assert.ok(playFrames(makeFrames(3000, (index) => [index, index / 60])).every(({ wait }) => wait < 0.45));
});
