// Inputs are held only while their effects are late.
import assert from "node:assert/strict";
import { test } from "node:test";
import { InputPacer } from "../../../sdk/typescript/dist/input_pacer.js";

test("a late confirmation holds inputs, and the last one releases them", (context) => {
  let now = 0;
  let sequence = 0;
  const sentSequences = [];
  context.mock.method(performance, "now", () => now);
  const pacer = new InputPacer(750, () => {
    sentSequences.push(sequence);
    pacer.recordSend(sequence);
  });
  for (; now < 1000; now += 100) {
    ++sequence;
    pacer.requestSend();
  }
  assert.deepEqual(sentSequences, [1, 2, 3, 4, 5, 9]);
  now = 950;
  pacer.recordConfirmation(5);
  assert.equal(sentSequences.at(-1), 9);
  pacer.recordConfirmation(9);
  assert.equal(sentSequences.at(-1), 10);
});
