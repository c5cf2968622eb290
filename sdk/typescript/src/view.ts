// The client's copy of the objects in view. docs/protocol.md has the format of a frame.
import { create, fromBinary } from "@bufbuild/protobuf";
import { BinaryReader } from "@bufbuild/protobuf/wire";
import { FULL_TURN } from "./geometry.js";
import { Track } from "./interpolation.js";
import { decodeDetails, type Details, type WorldObject } from "./objects.js";
import * as proto from "./protocol.js";
import { HANDLE_LIMIT, type RowChanges, visitRows } from "./rows.js";
import type { ObjectId } from "./values.js";
import { decodeKind, type World } from "./world.js";

type Mutable<Type> = { -readonly [Key in keyof Type]: Type[Key] };

export interface ViewEntry {
  readonly object: Mutable<WorldObject>;
  readonly track: Track;
  publicState: Uint8Array;
}

export interface ViewChanges {
  added: WorldObject[];
  removed: WorldObject[];
  /** With their previous public state. */
  changed: [WorldObject, Details][];
  /** Every object with a record or a row. */
  updated: WorldObject[];
}

const UNITS_PER_METER = 32;
const HEADING_STEP = FULL_TURN / 256;

function areEqual<Element>(first: ArrayLike<Element>, second: ArrayLike<Element>): boolean {
  if (first.length !== second.length) return false;
  for (let index = 0; index < first.length; ++index) {
    if (first[index] !== second[index]) return false;
  }
  return true;
}

// A row changes only the low 32 bits of a counter.
function advanceCounter(counter: number, change: number): number {
  const lowBits = counter >>> 0;
  return counter - lowBits + ((lowBits + change) >>> 0);
}

export class View {
  readonly objects = new Map<ObjectId, WorldObject>();
  readonly doors = new Set<WorldObject>();
  readonly entries = new Map<ObjectId, ViewEntry>();
  readonly #entriesByHandle = new Map<number, ViewEntry>();
  // Without a handle since the last welcome. One that enters again keeps its identity.
  #formerEntries = new Map<ObjectId, ViewEntry>();
  #now = 0;
  #stepDuration = 0;
  #maxInterval = 0;
  #restartInterval = 0;

  /** Throws if `frame` is malformed; the view is then partly updated. */
  applyFrame(frame: proto.Frame, world: World, clockRate: number, now: number): ViewChanges {
    const changes: ViewChanges = { added: [], removed: [], changed: [], updated: [] };
    const { midIntervalTicks = 1, farIntervalTicks = 1 } = world.definition.view ?? {};
    this.#now = now;
    this.#stepDuration = world.stepDurationMs;
    this.#maxInterval = (farIntervalTicks * world.stepDurationMs) / clockRate;
    this.#restartInterval = (midIntervalTicks * world.stepDurationMs) / clockRate;
    if (frame.welcome) {
      this.#formerEntries = new Map(this.entries);
      this.entries.clear();
      this.objects.clear();
      this.#entriesByHandle.clear();
    }
    this.#vacateHandles(frame, changes);
    for (const reader = new BinaryReader(frame.records); reader.pos < reader.len;) {
      const handle = Number(reader.uint64());
      const record = fromBinary(proto.ObjectRecordSchema, reader.bytes());
      if (record.id === 0n) applyDetails(this.#getEntry(handle), record, world, changes);
      else this.#applyRecord(handle, record, world, changes);
    }
    visitRows(frame.rows, (handle, rowChanges) => {
      const entry = this.#getEntry(handle);
      this.#applyRow(entry, rowChanges);
      changes.updated.push(entry.object);
    });
    for (const { object } of this.#formerEntries.values()) changes.removed.push(object);
    this.#formerEntries.clear();
    for (const object of changes.removed) this.doors.delete(object);
    for (const object of changes.added) if (object.kind === "door") this.doors.add(object);
    return changes;
  }

  /** Applies the field defaults of a changed definition. */
  refreshDetails(world: World): void {
    for (const { object, publicState } of this.entries.values()) {
      Object.assign(object, decodeDetails(object.kind, publicState, world));
    }
  }

  #assignHandle(handle: number, entry: ViewEntry): void {
    if (handle < 0 || handle >= HANDLE_LIMIT || this.#entriesByHandle.has(handle)) {
      throw new Error(`handle ${handle} is not available`);
    }
    this.#entriesByHandle.set(handle, entry);
  }

  #getEntry(handle: number): ViewEntry {
    const entry = this.#entriesByHandle.get(handle);
    if (!entry) throw new Error(`handle ${handle} is unused`);
    return entry;
  }

  #vacateHandles({ vacatedHandles, destinationHandles }: proto.Frame, changes: ViewChanges): void {
    if (vacatedHandles.length !== destinationHandles.length) {
      throw new Error("the numbers of vacated handles and destination handles differ");
    }
    for (const [index, handle] of vacatedHandles.entries()) {
      const entry = this.#getEntry(handle);
      const destination = destinationHandles[index] ?? -1;
      if (destination === -1) {
        this.entries.delete(entry.object.id);
        this.objects.delete(entry.object.id);
        changes.removed.push(entry.object);
      } else {
        this.#assignHandle(destination, entry);
      }
      this.#entriesByHandle.delete(handle);
    }
  }

  #applyRecord(handle: number, record: proto.ObjectRecord, world: World, changes: ViewChanges) {
    const { id } = record;
    let entry = this.#entriesByHandle.get(handle);
    let isNew = false;
    if (!entry) {
      if (this.entries.has(id)) throw new Error(`object ${id} has two handles`);
      isNew = !this.#formerEntries.has(id);
      entry = this.#formerEntries.get(id) ?? createEntry(record, world);
      this.#formerEntries.delete(id);
      this.#assignHandle(handle, entry);
      this.entries.set(id, entry);
      this.objects.set(id, entry.object);
    }
    const { object } = entry;
    if (object.id !== id) throw new Error(`handle ${handle} has object ${object.id}, not ${id}`);
    if (isNew) changes.added.push(object);
    else applyDetails(entry, record, world, changes);
    object.x = record.x / UNITS_PER_METER;
    object.y = record.y / UNITS_PER_METER;
    object.z = record.z / UNITS_PER_METER;
    object.heading = (record.heading & 255) * HEADING_STEP;
    object.lastMoveSequence = Number(record.lastMoveSequence);
    object.lastActionSequence = Number(record.lastActionSequence);
    const tick = Number(record.tick);
    entry.track.setTarget(object, this.#now, isNew ? 0 : this.#getInterval(tick - object.tick));
    object.tick = tick;
    changes.updated.push(object);
  }

  #applyRow({ object, track }: ViewEntry, changes: RowChanges): void {
    const tick = advanceCounter(object.tick, changes.tick);
    object.lastMoveSequence = advanceCounter(object.lastMoveSequence, changes.move);
    object.lastActionSequence = advanceCounter(object.lastActionSequence, changes.action);
    object.x += changes.x / UNITS_PER_METER;
    object.y += changes.y / UNITS_PER_METER;
    object.z += changes.z / UNITS_PER_METER;
    const headingSteps = Math.round(object.heading / HEADING_STEP) + changes.heading;
    object.heading = (headingSteps & 255) * HEADING_STEP;
    track.setTarget(object, this.#now, this.#getInterval(tick - object.tick));
    object.tick = tick;
  }

  // A moving object's next update is as far away as its last one; a slow clock skips ticks. A longer
  // gap means that the object was at rest.
  #getInterval(tickGap: number): number {
    const interval = Math.max(1, tickGap) * this.#stepDuration;
    return interval <= this.#maxInterval ? interval : this.#restartInterval;
  }
}

function applyDetails(entry: ViewEntry, record: proto.ObjectRecord, world: World, changes: ViewChanges): void {
  const { object } = entry;
  const { id, links, publicState } = record;
  if (areEqual(entry.publicState, publicState) && areEqual(object.links, links)) return;
  changes.changed.push([object, { ...object }]);
  const kind = id === 0n ? object.kind : decodeKind(record.kind);
  Object.assign(object, decodeDetails(kind, publicState, world), { links });
  entry.publicState = publicState.slice();
}

/** Returns the own character of a service login, which is in no view and so has no public state. */
export function createServiceCharacter(id: ObjectId, world: World): WorldObject {
  return createEntry(create(proto.ObjectRecordSchema, { id, kind: proto.Kind.PLAYER_CHARACTER }), world).object;
}

function createEntry(record: proto.ObjectRecord, world: World): ViewEntry {
  const { id, links } = record;
  const details = decodeDetails(decodeKind(record.kind), record.publicState, world);
  const counters = { tick: 0, lastMoveSequence: 0, lastActionSequence: 0 };
  return {
    object: { id, x: 0, y: 0, z: 0, heading: 0, ...counters, links, ...details },
    track: new Track(),
    publicState: record.publicState.slice(), // A subarray would keep the whole frame in memory.
  };
}
