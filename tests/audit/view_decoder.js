// Decodes the view changes of a login's frames, as docs/reference/protocol.md specifies them.
import { createReader } from "./schema.js";

const ELEMENTS_PER_BLOCK = 64;
const DETAILS_BIT = 13;
const advanceCounter = (old, change) => old - (old % 2 ** 32) + (((old % 2 ** 32) + change) >>> 0);
const displace = (old, change) => (old + change) | 0;
const ROW_FIELDS = [
  ["tick", advanceCounter],
  ["x", displace],
  ["y", displace],
  ["heading", (old, change) => (old + change) & 255],
  ["last_move_sequence", advanceCounter],
  ["vx", displace],
  ["vy", displace],
  ["z", displace],
  ["vz", displace],
  ["last_action_sequence", advanceCounter],
];
const ZERO_FIELDS = Object.fromEntries(ROW_FIELDS.map(([field]) => [field, 0]));

const hasBytes = (reader) => reader.pos < reader.len;
const readPart = (reader) => createReader(reader.bytes());
const readId = (reader) => reader.uint64().toString();
const hasSameFields = (first, second) => ROW_FIELDS.every(([field]) => first[field] === second[field]);
const hasSameDetails = (first, second) =>
  first.kind === second.kind && first.public_state === second.public_state && String(first.links) === String(second.links);

function readIds(reader) {
  const ids = [];
  while (hasBytes(reader)) ids.push(readId(reader));
  return ids;
}

// Both states are in base64.
function readPatch(reader, state) {
  const before = Buffer.from(state, "base64");
  const parts = [];
  let offset = 0;
  while (hasBytes(reader)) {
    parts.push(before.subarray(offset, (offset += reader.uint32())));
    offset += reader.uint32();
    parts.push(reader.bytes());
  }
  return Buffer.concat([...parts, before.subarray(offset)]).toString("base64");
}

function readRow(reader, base) {
  const state = { ...base };
  const mask = reader.uint32();
  ROW_FIELDS.forEach(([field, applyChange], bit) => {
    if (mask & (1 << bit)) state[field] = applyChange(state[field], reader.sint32());
  });
  if (mask & (1 << DETAILS_BIT)) {
    state.links = readIds(readPart(reader));
    state.public_state = readPatch(readPart(reader), base.public_state);
  }
  return state;
}

function readRecord(reader) {
  const id = readId(reader);
  const flags = reader.uint32();
  const base = { id, kind: flags >>> 2, has_far_tier: Boolean(flags & 1), public_state: "", links: [], ...ZERO_FIELDS };
  if (flags & 2) {
    for (const field of ["tick", "last_move_sequence", "last_action_sequence"]) base[field] = reader.uint32() * 2 ** 32;
  }
  return readRow(reader, base);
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

function readColumn(reader, rowCount) {
  const header = reader.uint32();
  const minimum = reader.sint32();
  const defaultChange = header & 64 ? reader.sint32() : undefined;
  const flags = header & 64 ? readPackedValues(reader, rowCount, 1) : new Array(rowCount).fill(1);
  const values = readPackedValues(reader, flags.filter(Boolean).length, header & 63).values();
  return flags.map((hasValue) => (hasValue ? minimum + values.next().value : defaultChange));
}

// Returns each element that has a packed row, with its new state.
function* readBlocks(reader, tile) {
  for (let first = 0; hasBytes(reader); first += ELEMENTS_PER_BLOCK) {
    const { low, high } = reader.uint64();
    const rows = [];
    for (let bit = 0; bit < ELEMENTS_PER_BLOCK; bit++) {
      if (((bit < 32 ? low : high) >>> bit % 32) & 1) rows.push([first + bit, { ...getBase(tile, first + bit) }]);
    }
    if (rows.length === 0) continue;
    const columns = readPart(reader);
    const fieldMask = columns.uint32();
    ROW_FIELDS.forEach(([field, applyChange], bit) => {
      if (!(fieldMask & (1 << bit))) return;
      readColumn(columns, rows.length).forEach((change, row) => {
        const [, state] = rows[row];
        state[field] = applyChange(state[field], change);
      });
    });
    yield* rows;
  }
}

function getBase(tile, element) {
  if (!tile[element]) throw new Error(`a frame changes the unused element ${element}`);
  return tile[element];
}

// Returns the new states. Appends an id to `departedIds` or `arrivedIds` for each element that an object loses or gets.
function readTileUpdate(reader, tile, departedIds, arrivedIds) {
  const states = [];
  for (const base of tile.splice(reader.uint32())) if (base) departedIds.push(base.id);
  for (let editCount = reader.uint32(); editCount > 0; editCount--) {
    const header = reader.uint32();
    const [element, type] = [header >>> 2, header & 3];
    if (type !== 2 && tile[element]) departedIds.push(tile[element].id);
    if (type === 0) tile[element] = undefined;
    else states.push((tile[element] = type === 1 ? readRecord(reader) : readRow(reader, getBase(tile, element))));
    if (type === 1) arrivedIds.push(tile[element].id);
  }
  for (const [element, state] of readBlocks(reader, tile)) states.push((tile[element] = state));
  return states;
}

export class ViewDecoder {
  #tiles = [];
  #elementCounts = new Map(); // By id.
  #view = new Map(); // By id.
  #ownGroup = [];
  #viewpoint;

  // Returns the frame's `removals`, as ids, and its `updates`, as { isEntry, state }.
  decodeFrame(frame) {
    if (frame.welcome) {
      this.#tiles = [];
      this.#elementCounts.clear();
      this.#view.clear();
    }
    const previousViewpoint = this.#viewpoint;
    const { states, leavingIds, duplicateIds } = this.#readSections(createReader(Buffer.from(frame.view ?? "", "base64")));
    const updates = [];
    const showState = (state) => {
      const shown = this.#view.get(state.id);
      if (!this.#isInRange(state, shown ? "exit" : "entry")) {
        if (shown) leavingIds.add(state.id);
      } else if (!shown || !hasSameFields(shown, state) || !hasSameDetails(shown, state)) {
        // Any other repeated or lower tick is an update, which the checks report.
        updates.push({ isEntry: !shown, state });
        this.#view.set(state.id, state);
      }
    };
    states.forEach(showState);
    if (this.#viewpoint !== previousViewpoint) {
      this.#view.forEach(showState);
      for (const base of this.#tiles.flat()) if (base && !this.#view.has(base.id)) showState(base);
    }
    // An object with two elements enters a second time, which the checks report.
    for (const id of duplicateIds) {
      if (this.#view.has(id)) updates.push({ isEntry: true, state: this.#view.get(id) });
    }
    return { updates, removals: [...leavingIds].filter((id) => !this.#isOwnMember(id) && this.#view.delete(id)) };
  }

  #readSections(reader) {
    const states = [];
    const departedIds = [];
    const arrivedIds = [];
    const removedIds = [];
    while (hasBytes(reader)) {
      const header = reader.uint32();
      const [tile, type] = [(this.#tiles[header >>> 3] ??= []), header & 7];
      const section = readPart(reader);
      const readTier = () => ({ entry: section.uint32(), exit: section.uint32() });
      if (type === 0) states.push(...readTileUpdate(section, tile, departedIds, arrivedIds));
      while (type === 1 && hasBytes(section)) states.push(readRow(section, getBase(tile, section.uint32())));
      if (type === 2) states.push(readRecord(section));
      if (type === 3) removedIds.push(readId(section));
      if (type === 4) this.#viewpoint = { x: section.sint32(), y: section.sint32(), z: section.sint32(), mid: readTier(), far: readTier() };
      if (type === 5) {
        for (this.#ownGroup = []; hasBytes(section);) this.#ownGroup.push(readRecord(section));
        states.push(...this.#ownGroup);
      }
      while (type === 7 && hasBytes(section)) {
        const element = section.uint32();
        this.#updateElementCounts([getBase(tile, element).id], []);
        tile[element] = undefined;
      }
      while (type === 6 && hasBytes(section)) {
        const index = section.uint32();
        states.push((this.#ownGroup[index] = readRow(section, getBase(this.#ownGroup, index))));
      }
    }
    const leavingIds = new Set(departedIds);
    for (const { id } of states) leavingIds.delete(id);
    for (const id of removedIds) leavingIds.add(id);
    return { states, leavingIds, duplicateIds: this.#updateElementCounts(departedIds, arrivedIds) };
  }

  // Returns those of `arrivedIds` that now have several elements.
  #updateElementCounts(departedIds, arrivedIds) {
    const counts = this.#elementCounts;
    for (const id of arrivedIds) counts.set(id, (counts.get(id) ?? 0) + 1);
    for (const id of departedIds) counts.set(id, counts.get(id) - 1);
    return arrivedIds.filter((id) => counts.get(id) > 1);
  }

  #isOwnMember(id) {
    return this.#ownGroup.some((member) => member.id === id);
  }

  #isInRange(state, radius) {
    const { x, y, z, mid, far } = this.#viewpoint;
    const limit = (state.has_far_tier ? far : mid)[radius];
    return (state.x - x) ** 2 + (state.y - y) ** 2 + (state.z - z) ** 2 <= limit ** 2 || this.#isOwnMember(state.id);
  }
}

export function* decodeFrames(session) {
  const decoder = new ViewDecoder();
  for (const { time, frame } of session.frames)
    yield { time, frame, ...decoder.decodeFrame(frame) };
}
