// Decodes the view changes of a login's frames, as docs/protocol.md specifies them.
import { createReader, decodeMessage } from "./schema.js";

const HANDLES_PER_BLOCK = 64;
const advanceCounter = (old, change) => old - (old % 2 ** 32) + (((old % 2 ** 32) + change) >>> 0);
const displace = (old, change) => (old + change) | 0;
const ROW_FIELDS = [
  ["tick", advanceCounter],
  ["x", displace],
  ["y", displace],
  ["z", displace],
  ["heading", (old, change) => (old + change) & 255],
  ["last_move_sequence", advanceCounter],
  ["last_action_sequence", advanceCounter],
];

function decodeRecord(bytes) {
  const record = decodeMessage("ObjectRecord", bytes);
  const { id, x = 0, y = 0, z = 0, heading = 0, kind, public_state = "", links = [] } = record;
  return {
    id,
    x,
    y,
    z,
    heading,
    kind,
    public_state,
    links,
    tick: Number(record.tick ?? 0),
    last_move_sequence: Number(record.last_move_sequence ?? 0),
    last_action_sequence: Number(record.last_action_sequence ?? 0),
  };
}

// Returns the ids of the objects that leave `view`.
function moveHandles(view, { vacated_handles = [], destination_handles = [] }) {
  const removals = [];
  vacated_handles.forEach((handle, index) => {
    const state = view.get(handle);
    view.delete(handle);
    if (destination_handles[index] < 0) removals.push(state.id);
    else view.set(destination_handles[index], state);
  });
  return removals;
}

function* readRecords(bytes) {
  for (const reader = createReader(bytes); reader.pos < reader.len;) {
    yield [reader.uint32(), decodeRecord(reader.bytes())];
  }
}

function readPackedValues(reader, valueCount, bitCount) {
  const start = reader.pos;
  reader.skip(Math.ceil((valueCount * bitCount) / 8));
  const values = new Array(valueCount).fill(0);
  for (let bit = 0; bit < valueCount * bitCount; bit++) {
    if (reader.buf[start + (bit >> 3)] & (1 << (bit & 7)))
      values[Math.floor(bit / bitCount)] += 2 ** (bit % bitCount);
  }
  return values;
}

function readHandles(reader) {
  const handles = [];
  for (let selector = 0; !(selector & 1);) {
    selector = reader.uint32();
    if (selector & 2) {
      readPackedValues(reader, HANDLES_PER_BLOCK, 1).forEach((isSelected, element) => {
        if (isSelected) handles.push((selector >>> 2) * HANDLES_PER_BLOCK + element);
      });
    } else {
      handles.push(selector >>> 2);
    }
  }
  return handles;
}

function readColumn(reader, rowCount) {
  const header = reader.uint32();
  const minimum = reader.sint32();
  const defaultChange = header & 64 ? reader.sint32() : undefined;
  const flags = header & 64 ? readPackedValues(reader, rowCount, 1) : new Array(rowCount).fill(1);
  const values = readPackedValues(reader, flags.filter(Boolean).length, header & 63).values();
  return flags.map((hasValue) => (hasValue ? minimum + values.next().value : defaultChange));
}

function* readRows(view, bytes) {
  for (const reader = createReader(bytes); reader.pos < reader.len;) {
    const rows = readHandles(reader).map((handle) => [handle, { ...getState(view, handle) }]);
    const fieldMask = reader.uint32();
    ROW_FIELDS.forEach(([field, applyChange], bit) => {
      if (!(fieldMask & (1 << bit))) return;
      readColumn(reader, rows.length).forEach((change, row) => {
        const [, state] = rows[row];
        state[field] = applyChange(state[field], change);
      });
    });
    yield* rows;
  }
}

function getState(view, handle) {
  if (!view.has(handle)) throw new Error(`a frame changes the unused handle ${handle}`);
  return view.get(handle);
}

export class ViewDecoder {
  #view = new Map(); // By handle.

  // Returns the frame's `removals`, as ids, and its `updates`, as { isEntry, state }.
  decodeFrame(frame) {
    const view = this.#view;
    if (frame.welcome) view.clear();
    const removals = moveHandles(view, frame);
    const updates = [];
    const [records, rows] = [frame.records, frame.rows].map((text) =>
      Buffer.from(text ?? "", "base64"),
    );
    const handlesWithoutRow = new Set();
    for (const changes of [readRecords(records), readRows(view, rows)]) {
      for (const [handle, state] of changes) {
        if (state.id === undefined) {
          const { public_state, links } = state;
          view.set(handle, { ...getState(view, handle), public_state, links });
          handlesWithoutRow.add(handle);
          continue;
        }
        handlesWithoutRow.delete(handle);
        updates.push({ isEntry: !view.has(handle), state });
        view.set(handle, state);
      }
    }
    // Such an update repeats its tick, which the checks report.
    for (const handle of handlesWithoutRow) updates.push({ isEntry: false, state: view.get(handle) });
    return { updates, removals };
  }
}

export function* decodeFrames(session) {
  const decoder = new ViewDecoder();
  for (const { time, frame } of session.frames)
    yield { time, frame, ...decoder.decodeFrame(frame) };
}
