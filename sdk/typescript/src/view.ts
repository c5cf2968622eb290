// The client's copy of the objects in view.
import { FULL_TURN } from "./geometry.js";
import { Track, type UpdateTiming } from "./interpolation.js";
import { decodeDetails, type Details, type WorldObject } from "./objects.js";
import { decodePostures, DEFAULT_POSTURE } from "./posture.js";
import * as proto from "./protocol.js";
import { createEmptyState, type EncodedDetails, type ObjectState } from "./rows.js";
import type { ObjectId } from "./values.js";
import { ViewDecoder } from "./view_decoder.js";
import { decodeKind, type World } from "./world.js";

type Mutable<Type> = { -readonly [Key in keyof Type]: Type[Key] };

export interface ViewEntry {
  readonly object: Mutable<WorldObject>;
  readonly track: Track;
  details: EncodedDetails;
}

export interface ViewChanges {
  added: WorldObject[];
  removed: WorldObject[];
  /** With their previous public state. */
  changed: [WorldObject, Details][];
  /** Every object with a new state. */
  updated: WorldObject[];
}

const UNITS_PER_METER = 32;
const VELOCITY_UNITS_PER_METER = 128;
const HEADING_STEP = FULL_TURN / 256;

function areEqual<Element>(first: ArrayLike<Element>, second: ArrayLike<Element>): boolean {
  if (first.length !== second.length) return false;
  for (let index = 0; index < first.length; ++index) {
    if (first[index] !== second[index]) return false;
  }
  return true;
}

export class View {
  readonly objects = new Map<ObjectId, WorldObject>();
  readonly doors = new Set<WorldObject>();
  readonly entries = new Map<ObjectId, ViewEntry>();
  isIncomplete = false;
  #decoder = new ViewDecoder();
  // Absent since the last welcome. One that enters again keeps its identity.
  #formerEntries = new Map<ObjectId, ViewEntry>();
  #instance = 0;
  #now = 0;
  #timing: UpdateTiming = { slot: 0, stepDuration: 0, midIntervalTicks: 1, farIntervalTicks: 1, clockRate: 1 };

  /** Throws if `frame` is malformed; the view is then partly updated. */
  applyFrame(frame: proto.Frame, world: World, clockRate: number, now: number): ViewChanges {
    const changes: ViewChanges = { added: [], removed: [], changed: [], updated: [] };
    const { midIntervalTicks = 1, farIntervalTicks = 1 } = world.definition.view ?? {};
    this.isIncomplete = frame.isViewIncomplete;
    this.#now = now;
    this.#timing = { slot: Number(frame.slot), stepDuration: world.stepDurationMs, midIntervalTicks, farIntervalTicks, clockRate };
    if (frame.welcome) {
      this.#formerEntries = new Map(this.entries);
      this.entries.clear();
      this.objects.clear();
      this.#decoder = new ViewDecoder(this.#decoder);
    }
    const previousInstance = this.#instance;
    this.#instance = frame.ownPose?.instance ?? previousInstance;
    const { removals, states } = this.#decoder.decodeFrame(frame.view, this.#instance === previousInstance ? frame.withheldAreas : []);
    for (const id of removals) {
      const object = this.objects.get(id);
      if (object) changes.removed.push(object);
      this.entries.delete(id);
      this.objects.delete(id);
    }
    for (const state of states) this.#applyState(state, world, changes);
    for (const [id, posture] of decodePostures(frame.postures)) {
      const entry = this.entries.get(id);
      if (entry) entry.object.posture = posture;
    }
    for (const { object } of this.#formerEntries.values()) changes.removed.push(object);
    this.#formerEntries.clear();
    for (const object of changes.removed) this.doors.delete(object);
    for (const object of changes.added) if (object.kind === "door") this.doors.add(object);
    return changes;
  }

  /** Applies the field defaults of a changed definition. */
  refreshDetails(world: World): void {
    for (const { object, details } of this.entries.values()) {
      Object.assign(object, decodeDetails(object.kind, details.publicState, world));
    }
  }

  #applyState(state: ObjectState, world: World, changes: ViewChanges): void {
    const { details, tick } = state;
    const { id } = details;
    const shownEntry = this.entries.get(id);
    const isNew = !shownEntry && !this.#formerEntries.has(id);
    const entry = shownEntry ?? this.#formerEntries.get(id) ?? createEntry(details, world);
    const { object, track } = entry;
    if (!shownEntry) {
      object.posture = DEFAULT_POSTURE;
      this.#formerEntries.delete(id);
      this.entries.set(id, entry);
      this.objects.set(id, object);
    }
    if (isNew) changes.added.push(object);
    const hasNewDetails = applyDetails(entry, details, world, changes);
    if (shownEntry && tick === object.tick && !hasNewDetails) return;
    const toSpeed = (units: number) => (units * 1000) / (VELOCITY_UNITS_PER_METER * this.#timing.stepDuration);
    object.x = state.x / UNITS_PER_METER;
    object.y = state.y / UNITS_PER_METER;
    object.z = state.z / UNITS_PER_METER;
    object.heading = state.heading * HEADING_STEP;
    object.velocity = { x: toSpeed(state.xVelocity), y: toSpeed(state.yVelocity), z: toSpeed(state.zVelocity) };
    object.lastMoveSequence = state.moveSequence;
    object.lastActionSequence = state.actionSequence;
    object.tick = tick;
    track.addUpdate(object, this.#now, this.#timing);
    changes.updated.push(object);
  }
}

/** Returns whether `details` differ from those of `entry`. */
function applyDetails(entry: ViewEntry, details: EncodedDetails, world: World, changes: ViewChanges): boolean {
  const { object, details: previous } = entry;
  const { kind, links, publicState } = details;
  entry.details = details;
  if (details === previous || (areEqual(previous.publicState, publicState) && areEqual(previous.links, links))) return false;
  changes.changed.push([object, { ...object }]);
  Object.assign(object, decodeDetails(decodeKind(kind), publicState, world), { links });
  return true;
}

/** Returns the own character of a service login, which is in no view and so has no public state. */
export function createServiceCharacter(id: ObjectId, world: World): WorldObject {
  return createEntry(createEmptyState(id, proto.Kind.PLAYER_CHARACTER, true).details, world).object;
}

function createEntry(details: EncodedDetails, world: World): ViewEntry {
  const { id, kind, links, publicState } = details;
  const counters = { tick: 0, lastMoveSequence: 0, lastActionSequence: 0 };
  const motion = { x: 0, y: 0, z: 0, heading: 0, velocity: { x: 0, y: 0, z: 0 }, posture: DEFAULT_POSTURE };
  return {
    object: { id, ...motion, ...counters, links, ...decodeDetails(decodeKind(kind), publicState, world) },
    track: new Track(),
    details,
  };
}
