// Aimed attacks, which docs/guides/combat.md describes.
import type { ActionMessage } from "./action_queue.js";
import { getId, type Reference } from "./actions.js";
import { encodeVector, QUANTA_PER_METER, type Vector3, type VectorInput } from "./geometry.js";
import type { WorldObject } from "./objects.js";

export interface Ray {
  /** The eye or the muzzle; by default 1.5 m above the own character. */
  origin?: Vector3;
  /** It may have any length but 0. */
  direction: VectorInput;
  /** For a game with its own hit test: what the ray hits, and where the game draws its feet. */
  target?: WorldObject;
  targetPosition?: Vector3;
}

/** What the player sees. */
export interface Scene {
  readonly self: WorldObject;
  readonly objects: ReadonlyMap<unknown, WorldObject>;
  getPose(object: WorldObject): Vector3;
}

const EYE_HEIGHT = 1.5;
// A target is an upright capsule, as in sdk/cpp/combat.cpp.
const MIN_AXIS_HEIGHT = 0.4;
const MAX_AXIS_HEIGHT = 1.4;
const RADII: Partial<Record<WorldObject["kind"], number>> = { player_character: 0.4, npc_pedestrian: 0.4, npc_vehicle: 1.5 };
const DIRECTION_UNIT_COUNT = 2 ** 24;

// Returns the distance at which the ray passes through the capsule, or Infinity. `direction` has length 1.
function intersectCapsule(origin: Vector3, { x, y, z }: Vector3, position: Vector3, radius: number): number {
  const feet = { x: position.x - origin.x, y: position.y - origin.y, z: position.z - origin.z };
  const projection = feet.x * x + feet.y * y;
  const rayHeight = (z * projection) / (x * x + y * y || 1);
  const height = Math.max(feet.z + MIN_AXIS_HEIGHT, Math.min(rayHeight, feet.z + MAX_AXIS_HEIGHT));
  const distance = projection + height * z;
  const isHit = distance > 0 && Math.hypot(distance * x - feet.x, distance * y - feet.y, distance * z - height) <= radius;
  return isHit ? distance : Infinity;
}

function findTarget(scene: Scene, origin: Vector3, direction: Vector3): WorldObject | undefined {
  // The riders of one vehicle, or a carrier and its captive, share a position.
  const ownGroup = new Set([scene.self.id]);
  for (const id of ownGroup) scene.objects.get(id)?.links.forEach((link) => ownGroup.add(link));
  let target;
  let targetDistance = Infinity;
  for (const object of scene.objects.values()) {
    const radius = RADII[object.kind];
    if (radius === undefined || object.health === 0 || ownGroup.has(object.id)) continue;
    const distance = intersectCapsule(origin, direction, scene.getPose(object), radius);
    if (distance < targetDistance) [target, targetDistance] = [object, distance];
  }
  return target;
}

/** Throws RangeError for a direction of length 0, or a vector that is not finite. */
export function makeShot(scene: Scene, weapon: Reference, ray: Ray): ActionMessage {
  const { x, y, z = 0 } = ray.direction;
  const length = Math.hypot(x, y, z);
  if (!(length > 0)) throw new RangeError(`the direction (${x}, ${y}, ${z}) has no length`);
  const direction = { x: x / length, y: y / length, z: z / length };
  const feet = scene.getPose(scene.self);
  const origin = ray.origin ?? { ...feet, z: feet.z + EYE_HEIGHT };
  const target = ray.target ?? findTarget(scene, origin, direction);
  const aim = {
    origin: encodeVector(origin, QUANTA_PER_METER),
    direction: encodeVector(direction, DIRECTION_UNIT_COUNT),
    targetPosition: target && encodeVector(ray.targetPosition ?? scene.getPose(target), QUANTA_PER_METER),
  };
  return { target: getId(target), type: { case: "attack", value: { item: getId(weapon), aim } } };
}
