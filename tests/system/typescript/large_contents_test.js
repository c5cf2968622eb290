// Inventories and inspections that arrive in several frames.
import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { FrameSchema, WorldDefinitionSchema } from "@nimbara/client/protocol";
import { Inspector, PrivateStateTracker } from "../../../sdk/typescript/dist/private_state.js";
import { decodeWorld } from "../../../sdk/typescript/dist/world.js";

const WORLD = decodeWorld(create(WorldDefinitionSchema, { tickHz: 20 }));
// Item changes, and the expected ids and flag after them. The client never gets item 9.
const PARTS = [
  [{ upserts: [{ id: 1n }], isIncomplete: true }, [1n], false],
  [{ upserts: [{ id: 3n }], removals: [9n], isIncomplete: true }, [1n, 3n], false],
  [{ upserts: [{ id: 2n }] }, [1n, 2n, 3n], true],
];

function listIds(items) {
  return items.map(({ id }) => id);
}

test("an inventory is complete with its last part", () => {
  const tracker = new PrivateStateTracker();
  for (const [inventory, ...expected] of PARTS) {
    for (const frame of [{ privateChange: { inventory } }, { definition: {} }]) {
      assert.ok(tracker.applyFrame(create(FrameSchema, frame), WORLD));
      assert.deepEqual([listIds(tracker.state.inventory), tracker.state.isInventoryComplete], expected);
    }
  }
});

test("an inventory stays until the first private change after a welcome", () => {
  const tracker = new PrivateStateTracker();
  const makeUpsert = (id) => ({ privateChange: { inventory: { upserts: [{ id }] } } });
  for (const [frame, expectedIds] of [
    [{ welcome: {}, ...makeUpsert(1n) }, [1n]],
    [{ welcome: {} }, [1n]],
    [makeUpsert(2n), [2n]],
    [makeUpsert(3n), [2n, 3n]],
    [{ welcome: {}, ...makeUpsert(4n) }, [4n]],
  ]) {
    tracker.applyFrame(create(FrameSchema, frame), WORLD);
    assert.deepEqual(listIds(tracker.state.inventory), expectedIds);
  }
});

test("an inspection is complete with its last part", () => {
  const inspector = new Inspector(() => undefined);
  inspector.selectHolder(7n);
  for (const [contents, ...expected] of PARTS) {
    const frame = create(FrameSchema, { inspectionChange: { request: 1n, isAccessible: true, contents } });
    const inspection = inspector.applyFrame(frame, WORLD);
    assert.deepEqual([listIds(inspection.contents), inspection.isComplete], expected);
  }
});

test("an inspection omits an item only while the inventory has it", () => {
  const inspector = new Inspector(() => undefined);
  inspector.selectHolder(7n);
  const inspectionChange = { request: 1n, isAccessible: true, contents: { upserts: [{ id: 1n }, { id: 2n }] } };
  for (const [frame, inventory, expectedIds] of [[{ inspectionChange }, [], [1n, 2n]], [{}, [{ id: 1n }], [2n]], [{}, [], [1n, 2n]]]) {
    assert.deepEqual(listIds(inspector.applyFrame(create(FrameSchema, frame), WORLD, inventory).contents), expectedIds);
  }
});
