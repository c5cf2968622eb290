// The objects and items that a client sees.
import { create, type DescMessage, fromBinary, type MessageShape } from "@bufbuild/protobuf";
import { decodeLocation, type Location, type Pose, type Vector3 } from "./geometry.js";
import type { Posture } from "./posture.js";
import * as proto from "./protocol.js";
import { decodeFields, type Fields, type ObjectId } from "./values.js";
import { CHARACTER_TYPE_NAME, type Kind, type World } from "./world.js";

const DEFAULT_ATTACK_INTERVAL_MS = 500;
const DEFAULT_DOOR_WIDTH = 1;
const DEFAULT_MAX_HEALTH = 100;

/** The public state of an object or an item. */
export interface Details {
  kind: Kind;
  /** The name of its ObjectType; empty for a plain built-in kind. */
  typeName: string;
  name: string;
  /** The custom public fields, defaults included. */
  fields: Fields;
  price: number;
  isOpen: boolean;
  seatCount: number;
  /** In boarding order. The first one that has health steers. */
  riders: readonly ObjectId[];
  /** The vehicle, grappler or carrier that it follows. */
  parent: ObjectId | undefined;
  /** Its lock, or for an item the lock that it is a key of. */
  lockName: string;
  isLocked: boolean;
  /** Where the action `enter` leads. */
  destination: Location | undefined;
  health: number;
  maxHealth: number;
  isFrozen: boolean;
  weaponDamage: number;
  weaponRange: number;
  attackIntervalMs: number;
  doorWidth: number;
  healing: number;
}

/** The client updates one instance for the object's whole stay in the view. */
export interface WorldObject extends Readonly<Details>, Readonly<Pose> {
  readonly id: ObjectId;
  /** Orders the states of this object. x, y, z and heading are the saved pose at this tick. */
  readonly tick: number;
  /** The velocity of the latest step, in m/s of game time. */
  readonly velocity: Readonly<Vector3>;
  /** The posture of a character, from when it was last in the near set. */
  readonly posture: Posture;
  readonly lastMoveSequence: number;
  readonly lastActionSequence: number;
  /** The objects that it is coupled to. */
  readonly links: readonly ObjectId[];
}

/** In the own inventory, `fields` also has the fields that only the controller sees. */
export interface Item extends Readonly<Details> {
  readonly id: ObjectId;
  readonly quantity: number;
}

/** The log treats state sections as opaque, so one that does not parse is shown as empty. */
export function parseState<Schema extends DescMessage>(
  schema: Schema,
  bytes: Uint8Array,
): MessageShape<Schema> {
  try {
    return fromBinary(schema, bytes);
  } catch {
    return create(schema);
  }
}

export function decodeControllerFields(
  state: proto.ControllerState,
  typeName: string,
  world: World,
): Fields {
  return { ...world.types.get(typeName)?.controllerDefaults, ...decodeFields(state.fields) };
}

export function decodeDetails(
  kind: Kind,
  publicState: Uint8Array | proto.PublicState,
  world: World,
): Details {
  const state =
    "$typeName" in publicState ? publicState : parseState(proto.PublicStateSchema, publicState);
  const typeName = kind === "player_character" ? CHARACTER_TYPE_NAME : state.typeName;
  const maxHealth = state.maxHealth || DEFAULT_MAX_HEALTH;
  return {
    kind,
    typeName,
    name: state.name,
    fields: { ...world.types.get(typeName)?.publicDefaults, ...decodeFields(state.fields) },
    price: Number(state.price),
    isOpen: state.isOpen,
    seatCount: state.seatCount,
    riders: state.riders,
    parent: state.parent || undefined,
    lockName: state.lockName,
    isLocked: state.isLocked,
    destination: state.destination && decodeLocation(state.destination),
    health: Math.max(0, maxHealth - state.damage),
    maxHealth,
    isFrozen: state.isFrozen,
    weaponDamage: state.weaponDamage,
    weaponRange: state.weaponRangeMm / 1000 || world.interactionRadius,
    attackIntervalMs: state.attackIntervalMs || DEFAULT_ATTACK_INTERVAL_MS,
    doorWidth: state.doorWidthMm / 1000 || DEFAULT_DOOR_WIDTH,
    healing: state.healing,
  };
}
