// Checks with synthetic frames that the audit's decoder reveals a duplicate in a view.
import assert from "node:assert/strict";
import { test } from "node:test";
import { ViewDecoder } from "./view_decoder.js";

const encodeSection = (tileNumber, type, contents) => [8 * tileNumber + type, contents.length, ...contents];
const VIEWPOINT = encodeSection(0, 4, [0, 0, 0, 100, 100, 100, 100]);
// The tile's only element gets a record of object 7.
const encodeArrival = (tileNumber) => encodeSection(tileNumber, 0, [1, 1, 1, 7, 0, 0]);
const encodeDeparture = (tileNumber) => encodeSection(tileNumber, 0, [1, 1, 0]);

// Returns how often object 7 enters in a frame with `sections`, after it has entered in tile 0.
function countEntries(...sections) {
  const decoder = new ViewDecoder();
  const decodeSections = (parts) => decoder.decodeFrame({ view: Buffer.from(parts.flat()).toString("base64") });
  assert.equal(decodeSections([VIEWPOINT, encodeArrival(0)]).updates.length, 1);
  return decodeSections(sections).updates.filter(({ isEntry }) => isEntry).length;
}

test("an object with two elements enters twice", () => {
  assert.equal(countEntries(encodeArrival(1)), 1);
});

test("an object may change its tile in either order of the sections", () => {
  assert.equal(countEntries(encodeArrival(1), encodeDeparture(0)), 0);
  assert.equal(countEntries(encodeDeparture(0), encodeArrival(1)), 0);
});
