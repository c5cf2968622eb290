// A character's aim, stance and steering, which its moves carry and its near set sees.
import { FULL_TURN } from "./geometry.js";
import { RowReader } from "./rows.js";
import type { ObjectId } from "./values.js";

const MAX_ANIMATION_BYTE_COUNT = 16;
const ANGLE_STEP = FULL_TURN / 65_536;

export interface Posture {
  /** In radians, as is `roll`. */
  readonly pitch: number;
  readonly roll: number;
  /** At most 16 bytes, which only the game interprets. */
  readonly animationState: Uint8Array;
}

export const DEFAULT_POSTURE: Posture = Object.freeze({ pitch: 0, roll: 0, animationState: new Uint8Array() });

function encodeAngle(name: string, radians: number): number {
  if (!Number.isFinite(radians)) throw new RangeError(`${name} ${radians} is not finite`);
  return (Math.round(radians / ANGLE_STEP) << 16) >> 16;
}

/** Returns the fields of the Protobuf message. */
export function encodePosture({ pitch = 0, roll = 0, animationState = new Uint8Array() }: Partial<Posture>) {
  if (animationState.length > MAX_ANIMATION_BYTE_COUNT) {
    throw new RangeError(`animationState has ${animationState.length} bytes; the limit is ${MAX_ANIMATION_BYTE_COUNT}`);
  }
  return { pitch: encodeAngle("pitch", pitch), roll: encodeAngle("roll", roll), animationState: Uint8Array.from(animationState) };
}

/** Reads Frame.postures, and throws if they are malformed. */
export function* decodePostures(bytes: Uint8Array): Generator<[ObjectId, Posture]> {
  for (const reader = new RowReader(bytes); reader.hasBytes();) {
    const id = reader.readId();
    const pitch = reader.sint32() * ANGLE_STEP;
    const roll = reader.sint32() * ANGLE_STEP;
    // A subarray would keep the whole frame in memory.
    yield [id, { pitch, roll, animationState: Uint8Array.from(reader.bytes()) }];
  }
}
