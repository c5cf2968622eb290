// Reads the records and rows of a frame's view sections. docs/reference/protocol.md has the format.
import { BinaryReader } from "@bufbuild/protobuf/wire";
import type { ObjectId } from "./values.js";

export const BLOCK_ELEMENT_COUNT = 64;
const FIELD_COUNT = 10;
const DETAILS_FLAG = 1 << 13;
const SPARSE_FLAG = 64;
const MAX_BIT_COUNT = 32;

/** What movement does not change. */
export interface EncodedDetails {
  readonly id: ObjectId;
  readonly kind: number;
  readonly hasFarTier: boolean;
  readonly links: readonly ObjectId[];
  readonly publicState: Uint8Array;
}

/** An object at one tick, in the units of the protocol. */
export interface ObjectState {
  readonly details: EncodedDetails;
  readonly tick: number;
  readonly x: number;
  readonly y: number;
  readonly z: number;
  readonly heading: number;
  readonly xVelocity: number;
  readonly yVelocity: number;
  readonly zVelocity: number;
  readonly moveSequence: number;
  readonly actionSequence: number;
}

// A row changes only the low 32 bits of a counter.
function advanceCounter(counter: number, change = 0): number {
  const lowBits = counter >>> 0;
  return counter - lowBits + ((lowBits + change) >>> 0);
}

function listFields(mask: number): number[] {
  if (mask >= 2 ** FIELD_COUNT) throw new Error(`field mask ${mask} is unknown`);
  const fields: number[] = [];
  for (let field = 0; field < FIELD_COUNT; ++field) if (mask & (1 << field)) fields.push(field);
  return fields;
}

/** `changes` is indexed by field. */
export function applyChanges(state: ObjectState, changes: readonly number[], details = state.details): ObjectState {
  const add = (value: number, field: number) => (value + (changes[field] ?? 0)) | 0;
  return {
    details,
    tick: advanceCounter(state.tick, changes[0]),
    x: add(state.x, 1),
    y: add(state.y, 2),
    heading: add(state.heading, 3) & 255,
    moveSequence: advanceCounter(state.moveSequence, changes[4]),
    xVelocity: add(state.xVelocity, 5),
    yVelocity: add(state.yVelocity, 6),
    z: add(state.z, 7),
    zVelocity: add(state.zVelocity, 8),
    actionSequence: advanceCounter(state.actionSequence, changes[9]),
  };
}

/** Returns the state that the row of a record starts from. */
export function createEmptyState(id: ObjectId, kind: number, hasFarTier: boolean): ObjectState {
  const details = { id, kind, hasFarTier, links: [], publicState: new Uint8Array() };
  const counters = { tick: 0, moveSequence: 0, actionSequence: 0 };
  return { details, x: 0, y: 0, z: 0, heading: 0, xVelocity: 0, yVelocity: 0, zVelocity: 0, ...counters };
}

/** Its methods throw if the bytes are malformed. */
export class RowReader extends BinaryReader {
  readonly #bytes: Uint8Array;

  constructor(bytes: Uint8Array) {
    super(bytes);
    this.#bytes = bytes;
  }

  hasBytes(): boolean {
    return this.pos < this.len;
  }

  /** Reads a varint. The result is exact below 2^53. */
  readNumber(): number {
    let value = 0;
    for (let scale = 1; scale < 2 ** 64; scale *= 128) {
      const byte = this.#readByte();
      value += (byte & 127) * scale;
      if (byte < 128) return value;
    }
    throw new Error("a varint has more than 10 bytes");
  }

  readId(): ObjectId {
    return BigInt(this.uint64());
  }

  /** Reads varints up to the end. */
  #readIds(): ObjectId[] {
    const ids: ObjectId[] = [];
    while (this.hasBytes()) ids.push(this.readId());
    return ids;
  }

  /** Reads a varint size, and returns a reader of so many bytes. */
  readPart(): RowReader {
    return new RowReader(this.#readBytes(this.readNumber()));
  }

  readRecord(): ObjectState {
    const id = this.readId();
    if (id === 0n) throw new Error("a record has the id 0");
    const flags = this.readNumber();
    const readHighBits = () => (flags & 2 ? this.readNumber() * 2 ** 32 : 0);
    const counters = { tick: readHighBits(), moveSequence: readHighBits(), actionSequence: readHighBits() };
    return this.readRow({ ...createEmptyState(id, Math.floor(flags / 4), (flags & 1) !== 0), ...counters });
  }

  readRow(base: ObjectState): ObjectState {
    const mask = this.readNumber();
    const hasDetails = mask >= DETAILS_FLAG;
    const changes = new Array<number>(FIELD_COUNT).fill(0);
    for (const field of listFields(hasDetails ? mask - DETAILS_FLAG : mask)) changes[field] = this.sint32();
    if (!hasDetails) return applyChanges(base, changes);
    const links = this.readPart().#readIds();
    const publicState = this.readPart().#readPatch(base.details.publicState);
    return applyChanges(base, changes, { ...base.details, links, publicState });
  }

  /** Returns the offset of each element of a block that has a row, with the changes by field. */
  readBlock(): [offset: number, changes: number[]][] {
    const rows: [number, number[]][] = [];
    for (let first = 0, byte = 128; byte >= 128; first += 7) {
      if (first >= BLOCK_ELEMENT_COUNT) throw new Error("a varint has more than 10 bytes");
      byte = this.#readByte();
      for (let bit = 0; bit < 7 && first + bit < BLOCK_ELEMENT_COUNT; ++bit) {
        if (byte & (1 << bit)) rows.push([first + bit, new Array<number>(FIELD_COUNT).fill(0)]);
      }
    }
    if (rows.length === 0) return rows;
    const columns = this.readPart();
    for (const field of listFields(columns.readNumber())) {
      const values = columns.#readColumn(rows.length);
      rows.forEach(([, changes], row) => (changes[field] = values[row] ?? 0));
    }
    if (columns.hasBytes()) throw new Error("a block has bytes after its columns");
    return rows;
  }

  #readByte(): number {
    const byte = this.#bytes[this.pos++] ?? 0;
    this.assertBounds();
    return byte;
  }

  #readBytes(count: number): Uint8Array {
    this.pos += count;
    this.assertBounds();
    return this.#bytes.subarray(this.pos - count, this.pos);
  }

  // The result is a copy, because a subarray would keep the whole frame in memory.
  #readPatch(before: Uint8Array): Uint8Array {
    const source = new RowReader(before);
    const parts: Uint8Array[] = [];
    while (this.hasBytes()) {
      parts.push(source.#readBytes(this.readNumber()));
      source.#readBytes(this.readNumber());
      parts.push(this.#readBytes(this.readNumber()));
    }
    parts.push(before.subarray(source.pos));
    const after = new Uint8Array(parts.reduce((size, part) => size + part.length, 0));
    let offset = 0;
    for (const part of parts) {
      after.set(part, offset);
      offset += part.length;
    }
    return after;
  }

  #readColumn(rowCount: number): number[] {
    const header = this.readNumber();
    const isSparse = header >= SPARSE_FLAG;
    const bitCount = isSparse ? header - SPARSE_FLAG : header;
    if (bitCount > MAX_BIT_COUNT) throw new Error(`a column has values of ${bitCount} bits`);
    const minimum = this.sint32();
    if (!isSparse) return this.#readValues(rowCount, bitCount).map((value) => (minimum + value) | 0);
    const defaultChange = this.sint32();
    const flags = this.#readValues(rowCount, 1);
    const values = this.#readValues(flags.filter(Boolean).length, bitCount).reverse();
    return flags.map((flag) => (flag ? (minimum + (values.pop() ?? 0)) | 0 : defaultChange));
  }

  #readValues(valueCount: number, bitCount: number): number[] {
    const values: number[] = [];
    const valueLimit = 2 ** bitCount;
    // Up to 39 bits, which is too many for the bitwise operators.
    let bits = 0;
    let bitsLimit = 1;
    while (values.length < valueCount) {
      for (; bitsLimit < valueLimit; bitsLimit *= 256) {
        bits += (this.#bytes[this.pos++] ?? 0) * bitsLimit;
      }
      const highBits = Math.floor(bits / valueLimit);
      values.push(bits - highBits * valueLimit);
      bits = highBits;
      bitsLimit /= valueLimit;
    }
    this.assertBounds();
    return values;
  }
}
