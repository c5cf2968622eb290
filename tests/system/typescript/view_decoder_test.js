import assert from "node:assert/strict";
import { test } from "node:test";
import { ViewDecoder } from "../../../sdk/typescript/dist/view_decoder.js";

const MAX_BLOCK_COUNT = 2 ** 22 / 64;

test("rejects a frame with more packed rows than a view may have elements", () => {
  const decoder = new ViewDecoder();
  for (let element = 0; element < 64; ++element) {
    // A tile update with one record at x = 1, which is out of range. The edit's varint has two bytes.
    const edit = 4 * element + 1;
    decoder.decodeFrame(new Uint8Array([0, 8, 64, 1, 128 | (edit % 128), edit >> 7, element + 1, 0, 2, 2]));
  }
  // Each tile update has a row for all 64 elements, and no column.
  const decodeUpdates = (count) => decoder.decodeFrame(Buffer.from("000e4000ffffffffffffffffff010100".repeat(count), "hex"));
  decodeUpdates(1);
  decodeUpdates(MAX_BLOCK_COUNT);
  assert.throws(() => decodeUpdates(MAX_BLOCK_COUNT + 1), /more than 4194304 packed rows/);
});

test("keeps the objects of a withheld area across a switch, until a frame has them or lacks the area", () => {
  // A tile update with one record at the origin.
  const encodeTile = (tileNumber, id) => [8 * tileNumber, 6, 1, 1, 1, id, 0, 0];
  const areas = [{ minX: -1, minY: -1, maxX: 1, maxY: 1 }];
  const listIds = ({ states }) => states.map(({ details }) => details.id);
  const previous = new ViewDecoder();
  previous.decodeFrame(new Uint8Array([...encodeTile(0, 1), ...encodeTile(1, 2)]));
  assert.deepEqual(listIds(new ViewDecoder(previous).decodeFrame(new Uint8Array(), [{ ...areas[0], maxX: 0 }])), []);

  const decoder = new ViewDecoder(previous);
  assert.deepEqual(listIds(decoder.decodeFrame(new Uint8Array(), areas)), [1n, 2n]);
  assert.deepEqual(decoder.decodeFrame(new Uint8Array(), areas).removals, []);
  assert.deepEqual(decoder.decodeFrame(new Uint8Array(encodeTile(0, 2))).removals, [1n]);
});
