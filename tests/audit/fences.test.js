// Checks the audit's rules for a forced recovery with synthetic logs.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Replay } from "./replay.js";

// Each element of `entries` is a shard and its next record.
function listViolations(entries) {
  const violations = [];
  const replay = new Replay({ report: (_, text) => violations.push(text), count() {} });
  const indexes = [0, 0];
  const world = { create_world: { definition: { districts: [{}, {}] } } };
  for (const [shard, record] of [[0, world], [1, world], ...entries])
    replay.applyEntry({ shard, index: ++indexes[shard], record, verdict: "VERDICT_ACCEPTED" });
  return violations;
}

test("a fenced shard saves only fences", () => {
  const fences = [{ fence_lost_records: {} }, { fence_shard: {} }].map((record) => [1, record]);
  const session = [1, { open_session: {} }];
  assert.deepEqual(listViolations([...fences, [1, { finish_reconciliation: {} }], session]), []);
  assert.deepEqual(listViolations([...fences, session]), ["a fenced shard saves a record"]);
});

test("an observed record is in its shard's log", () => {
  assert.deepEqual(listViolations([[1, { observe_shard: { index: "1" } }]]), []);
  assert.deepEqual(listViolations([[1, { observe_shard: { index: "2" } }]]), [
    "a shard has observed a record that no log has",
  ]);
});
