// Decodes the rows of a frame. docs/protocol.md has the format.
import { BinaryReader } from "@bufbuild/protobuf/wire";

const BLOCK_ELEMENT_COUNT = 64;
export const HANDLE_LIMIT = 16_384 * BLOCK_ELEMENT_COUNT;
const SPARSE_FLAG = 64;
const MAX_BIT_COUNT = 32;

/** The columns of a group, in their order. */
const ROW_FIELDS = ["tick", "x", "y", "z", "heading", "move", "action"] as const;

/** The change of each field, as a signed 32-bit integer. */
export type RowChanges = Record<(typeof ROW_FIELDS)[number], number>;

// Throws past the end of its bytes.
class RowReader extends BinaryReader {
  readonly #bytes: Uint8Array;
  #rowCount = 0; // Of the earlier groups.

  constructor(bytes: Uint8Array) {
    super(bytes);
    this.#bytes = bytes;
  }

  readHandles(): number[] {
    const handles: number[] = [];
    for (let selector = 0; selector % 2 === 0;) {
      if (this.#rowCount + handles.length >= HANDLE_LIMIT)
        throw new Error(`a frame has more than ${HANDLE_LIMIT} rows`);
      selector = Number(this.uint64());
      const hasMask = selector % 4 >= 2;
      const first = Math.floor(selector / 4) * (hasMask ? BLOCK_ELEMENT_COUNT : 1);
      if (first >= HANDLE_LIMIT) throw new Error(`handle ${first} exceeds the limit`);
      const mask = hasMask ? this.#readValues(BLOCK_ELEMENT_COUNT, 1) : [1];
      for (const [element, bit] of mask.entries()) if (bit) handles.push(first + element);
    }
    this.#rowCount += handles.length;
    return handles;
  }

  readColumn(rowCount: number): number[] {
    const header = Number(this.uint64());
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

/** Calls `visit` for each row; its `changes` is reused. Throws if `rows` is malformed. */
export function visitRows(rows: Uint8Array, visit: (handle: number, changes: RowChanges) => void) {
  for (const reader = new RowReader(rows); reader.pos < reader.len;) {
    const handles = reader.readHandles();
    const fieldMask = Number(reader.uint64());
    if (fieldMask >= 2 ** ROW_FIELDS.length) throw new Error(`field mask ${fieldMask} is unknown`);
    const columns = ROW_FIELDS.filter((_, bit) => fieldMask & (1 << bit)).map((field) => ({
      field,
      values: reader.readColumn(handles.length),
    }));
    const changes: RowChanges = { tick: 0, x: 0, y: 0, z: 0, heading: 0, move: 0, action: 0 };
    for (const [row, handle] of handles.entries()) {
      for (const { field, values } of columns) changes[field] = values[row] ?? 0;
      visit(handle, changes);
    }
  }
}
