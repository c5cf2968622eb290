// Checks the audit's timer deadlines with synthetic logs.
import assert from "node:assert/strict";
import { test } from "node:test";
import { checkEvidence } from "./checker.js";
import { Findings } from "./findings.js";
import { encodeMessage, makeTableValue } from "./schema.js";

const CHARACTER = "1";
const SESSION = 2;
const PARTITION = 3;
const TIMER_DELAY_MS = 1500;
const TOKEN = { text: "7" };

function createRun(name, runCount) {
  const fields = {
    object: { object: CHARACTER },
    token: TOKEN,
    count: { integer: runCount },
    version: { integer: 1 },
  };
  const payload = encodeMessage("Value", makeTableValue(fields));
  return { actor: CHARACTER, events: [{ name, payload, character: CHARACTER }] };
}

function createTimerStart(clock) {
  const fields = { token: TOKEN, clock: { text: clock }, delay_ms: { integer: TIMER_DELAY_MS } };
  const script = { name: "start_timer", arguments: makeTableValue(fields) };
  return {
    ...createRun("start_timer", 2),
    action_sequence: "1",
    arguments: encodeMessage("Action", { script }),
    operations: [{ record_result: { character: CHARACTER, result: { sequence: "1" } } }],
  };
}

// Returns the timer violations of a log whose timer starts at 0 ms and fires at `fireTime`. It has a
// batch every 250 ms with a clock rate of 20%; `getHeader(time)` overrides fields of the header.
async function listViolations({ clock = "game", fireTime, getHeader = () => ({}) }) {
  const log = [];
  const appendRecord = (time, fields, grants) => {
    const record = { wall_time_us: time * 1000, ...fields };
    log.push({ index: log.length + 1, verdict: "VERDICT_ACCEPTED", record, grants });
  };
  let sequence = 0;
  const appendBatch = (time, transactions) => {
    const tick = ++sequence;
    const header = { partition: PARTITION, tick, clock_rate_permille: 200, ...getHeader(time) };
    const batch = { header, fences: [{ object: CHARACTER, epoch: 2 }], transactions };
    appendRecord(time, { session_record: { session: SESSION, sequence, batch } });
  };
  appendRecord(0, { create_world: { definition: {}, objects: [{ id: CHARACTER, data: {} }] } });
  appendRecord(0, { open_session: {} }, [
    { object: CHARACTER, session: SESSION, partition: PARTITION, epoch: 2 },
  ]);
  appendBatch(0, [createRun("logged_in", 1), createTimerStart(clock)]);
  for (let time = 250; time < fireTime; time += 250) appendBatch(time, []);
  appendBatch(fireTime, [createRun("timer_fired", 3)]);

  const findings = new Findings([]);
  const run = { shardCount: 1, isScripted: true, sessions: [], histories: {}, reloads: [{}] };
  await checkEvidence({ ...run, logs: [log], checkpoints: [], endTime: fireTime }, findings);
  const texts = findings.violations.map(({ text }) => text);
  assert.equal(findings.counts.get("timer_fired"), 1, texts.join("\n"));
  return texts.filter((text) => text.startsWith("timer_fired"));
}

async function assertLateness(options, expectedMs) {
  assert.deepEqual(await listViolations(options), [
    `timer_fired for token 7 takes ${expectedMs} ms`,
  ]);
}

test("a game timer of 1500 ms at a clock rate of 20% is due after 7500 ms", async () => {
  assert.deepEqual(await listViolations({ fireTime: 12_499 }), []);
  await assertLateness({ fireTime: 12_501 }, 5001);
});

test("dilation does not postpone a wall timer", () =>
  assertLateness({ clock: "wall", fireTime: 6501 }, 5001));

for (const [description, getHeader] of [
  ["steps at the full rate", () => ({ clock_rate_permille: 1000 })],
  ["another partition's steps", () => ({ partition: PARTITION + 1 })],
  ["batches without a step", () => ({ type: "BATCH_ACTIONS" })],
  [
    "dilation after its due time",
    (time) => ({ clock_rate_permille: time > TIMER_DELAY_MS ? 200 : 1000 }),
  ],
]) {
  test(`a game timer is not postponed by ${description}`, () =>
    assertLateness({ fireTime: 6501, getHeader }, 5001));
}

test("a clock rate applies to at most 450 ms of a stall", () => {
  const getHeader = (time) => (time === 1250 ? {} : { type: "BATCH_ACTIONS" });
  return assertLateness({ fireTime: 6501 + 450 * 0.8, getHeader }, 5001);
});
