// A C compiler accepts two enumerators with one value, but a caller can't tell their events apart.
import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";

await test("the event types of nimbara.h have distinct values", () => {
  const header = fs.readFileSync(new URL("../../../sdk/c/nimbara.h", import.meta.url), "utf8");
  const enumerators = [...header.matchAll(/^ +(NIMBARA_EVENT_\w+) = (\d+)/gm)].map(([, name, value]) => ({ name, value }));
  assert.notEqual(enumerators.length, 0);
  assert.deepEqual(enumerators.filter((first) => enumerators.some((second) => second !== first && second.value === first.value)), []);
});
