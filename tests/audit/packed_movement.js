// The audit's own expansion of Batch.movement into the rows of the JSON dump, written from the
// descriptions in src/protocol/codec: slice_list.h, key_edits.h and change_columns.h.
const [HORIZONTAL, VERTICAL, HEADING, MOVE_SEQUENCE, POSTURE] = [0, 1, 2, 3, 4];

class BitReader {
  #bitOffset = 0;

  constructor(bytes) {
    this.bytes = bytes;
  }

  get #byteOffset() {
    return Math.ceil(this.#bitOffset / 8);
  }

  isAtEnd() {
    return this.#byteOffset >= this.bytes.length;
  }

  readBits(count) {
    if (count === 0) return 0;
    const shift = this.#bitOffset % 8;
    const word = this.bytes.readUIntLE(this.#bitOffset >>> 3, Math.ceil((shift + count) / 8));
    this.#bitOffset += count;
    return Math.floor(word / 2 ** shift) % 2 ** count;
  }

  readZigzag(count) {
    const value = this.readBits(count);
    return (value >>> 1) ^ -(value & 1);
  }

  // This and the next two start at a whole byte.
  readBytes(count) {
    const offset = this.#byteOffset;
    if (offset + count > this.bytes.length) throw new Error("Batch.movement is truncated");
    this.#bitOffset = 8 * (offset + count);
    return this.bytes.subarray(offset, offset + count);
  }

  readBigVarint() {
    this.#bitOffset = 8 * this.#byteOffset;
    const byte = BigInt(this.readBits(8));
    return byte < 128n ? byte : byte - 128n + 128n * this.readBigVarint();
  }

  readVarint() {
    return Number(this.readBigVarint());
  }
}

function readEnteringKeys(reader) {
  let id = 0n;
  const ids = Array.from({ length: reader.readVarint() }, () => (id += reader.readBigVarint()));
  const keys = [];
  while (keys.length < ids.length) {
    const head = reader.readBigVarint();
    for (let count = head % 2n ? reader.readVarint() : 1; count > 0; --count) {
      keys.push({ object: String(ids[keys.length]), epoch: String(head / 2n) });
    }
  }
  return keys;
}

function editKeys(reader, keys) {
  const leaveCount = reader.readVarint();
  const enteringKeys = readEnteringKeys(reader);
  for (let count = 0, index = 0; count < leaveCount; ++count) {
    keys.splice((index += reader.readVarint()), 1);
  }
  if (keys.length === 0) return enteringKeys;
  let index = -1;
  for (const key of enteringKeys) keys.splice((index += 1 + reader.readVarint()), 0, key);
  return keys;
}

function readEntry(reader, field, width, row) {
  if (field === HORIZONTAL || field === VERTICAL) {
    row.velocity_change ??= { x: 0, y: 0, z: 0 };
    for (const axis of field === VERTICAL ? "z" : "xy") {
      row.velocity_change[axis] += reader.readZigzag(width);
    }
  } else if (field === HEADING) {
    row.heading = reader.readBits(width) << (16 - width);
  } else if (field === MOVE_SEQUENCE) {
    row.move_sequence_increase ??= 0;
    row.move_sequence_increase += reader.readBits(width) + reader.readBits(width) * 2 ** 32;
  } else if (field === POSTURE) {
    const bytes = Buffer.from(Array.from({ length: 4 + width }, () => reader.readBits(8)));
    const animation_state = bytes.toString("base64", 4);
    row.posture = { pitch: bytes.readInt16LE(0), roll: bytes.readInt16LE(2), animation_state };
  } else {
    throw new Error(`Batch.movement has a column of the unknown field ${field}`);
  }
}

function readColumn(reader, rows) {
  const header = reader.readVarint();
  const width = reader.readVarint();
  const entryCount = header >>> 3;
  for (let entry = 0; entry < (entryCount || rows.length); ++entry) {
    const index = entryCount ? reader.readBits(32 - Math.clz32(rows.length - 1)) : entry;
    readEntry(reader, header & 7, width, rows[index]);
  }
}

// Takes the accepted batches of one shard in order.
export class MovementExpander {
  #latestSteps = new Map();

  // Returns the slices, each with its `rows`.
  expandBatch(session, { header, movement }) {
    const streamName = `${session} ${header.partition} ${header.type}`;
    const bases = this.#latestSteps.get(streamName) ?? [];
    const slices = [];
    let baseIndex = -1;
    for (const reader = new BitReader(Buffer.from(movement, "base64")); !reader.isAtEnd(); ) {
      const distance = reader.readVarint();
      for (let count = distance ? 0 : 3; count > 0; --count) reader.readVarint(); // The cell.
      let keys = distance ? bases[(baseIndex += distance)] : [];
      if (!keys) throw new Error(`a slice of session ${session} lacks its base ${baseIndex}`);
      const bodyHeader = reader.readVarint();
      const body = new BitReader(reader.readBytes(bodyHeader >>> 1));
      if (bodyHeader & 1) keys = editKeys(body, keys);
      const rows = body.isAtEnd() ? keys : keys.map((key) => ({ ...key }));
      while (!body.isAtEnd()) readColumn(body, rows);
      slices.push({ keys, rows });
    }
    this.#latestSteps.set(streamName, slices.map(({ keys }) => keys));
    return slices;
  }
}
