import assert from "node:assert/strict";
import { test } from "node:test";
import { HANDLE_LIMIT, visitRows } from "../../../sdk/typescript/dist/rows.js";

test("rejects more rows than a view has handles", () => {
  // Each group has the 64 handles of block 0, and no column.
  const visitGroups = (count) =>
    visitRows(Buffer.from("03ffffffffffffffff00".repeat(count), "hex"), () => {});
  visitGroups(HANDLE_LIMIT / 64);
  assert.throws(() => visitGroups(HANDLE_LIMIT / 64 + 1), /more than 1048576 rows/);
});
