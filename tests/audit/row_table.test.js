// Checks the audit's rules for imports and erasures with synthetic logs.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Replay } from "./replay.js";
import { encodeMessage, makeTableValue } from "./schema.js";

function replayRecords(records) {
  const violations = [];
  const replay = new Replay({ report: (_, text) => violations.push(text), count() {} });
  for (const [index, record] of [{ create_world: { definition: {} } }, ...records].entries())
    replay.applyEntry({ shard: 0, index: index + 1, record, verdict: "VERDICT_ACCEPTED" });
  return { replay, violations };
}

const reserveRows = (...row_keys) => ({ reserve_rows: { row_keys } });
const createRow = (row_key, objects, item_row_keys) => ({ create_rows: { rows: [{ row_key, objects, item_row_keys }] } });

test("the contents of a row get the ids after the reserved ones", () => {
  const { replay, violations } = replayRecords([reserveRows("car", "shop"), createRow("shop", [{ id: "2" }, { holder: "1" }, { holder: "2" }])]);
  assert.deepEqual(violations, []);
  assert.deepEqual([...replay.objects.values()].map(({ id, holder }) => [id, holder]), [["2", "0"], ["3", "2"], ["4", "3"]]);
});

test("a row is reserved once, and created once with its id", () => {
  const listViolations = (...records) => replayRecords([reserveRows("car", "shop"), createRow("car", [{ id: "1" }], ["coin"]), ...records]).violations;
  assert.deepEqual(listViolations(reserveRows("car")), ["row car is reserved twice"]);
  assert.deepEqual(listViolations(createRow("car", [{ id: "1" }])), ["row car is created twice", "id 1 is reused"]);
  assert.deepEqual(listViolations(createRow("shop", [{ id: "2" }], ["coin"])), ["row coin is created twice"]);
  assert.deepEqual(listViolations(createRow("shop", [{ id: "9" }])), ["row shop has the unreserved id 9"]);
});

test("only an erasure releases a key", () => {
  for (const [command, expectedViolations] of [["erase", []], ["kick", ["a transaction other than an erasure releases a key"]]]) {
    const { replay, violations } = replayRecords([reserveRows("ada"), createRow("ada", [{ id: "1", data: { unique_key: "account:ada" } }])]);
    const events = [{ name: "staff_outcome", payload: encodeMessage("Value", makeTableValue({ command: { text: command } })) }];
    replay.applyTransaction({ fencedIds: new Set(["1"]), changedObjects: new Set() }, { operations: [{ release_key: { object: "1" } }], events });
    assert.deepEqual(violations, expectedViolations);
    assert.equal(replay.objects.get("1").unique_key, "");
  }
});
