// The server's collision rules (docs/reference/game.md): a point slides along axis-aligned boxes.
import { getDistance, type Location, QUANTA_PER_METER, type Vector3 } from "./geometry.js";
import type { WorldObject } from "./objects.js";
import { findLevel, getDefinedInstance, type World } from "./world.js";

/** Only the interior is solid. */
export interface Box {
  min: Vector3;
  max: Vector3;
}

export interface HeightRange {
  min: number;
  max: number;
}

const AXES = ["x", "y", "z"] as const;
const QUANTUM = 1 / QUANTA_PER_METER;
const MAX_SLIDE_COUNT = 4;
const DOOR_HALF_WIDTH = 0.5;
const MAX_ALTITUDE = 1000;
const DOOR_HEIGHT = 3;
const CACHE_RADIUS = 128;

function isNear({ min, max }: Box, { x, y }: Vector3, radius: number): boolean {
  return min.x <= x + radius && max.x >= x - radius && min.y <= y + radius && max.y >= y - radius;
}

/** Finds the obstacles near the character without a scan of the city's buildings in every frame. */
export class ObstacleFinder {
  #cache?: { world: World; center: Location; boxes: Box[] };

  /** Returns the buildings and closed doors within `radius`, which is at most half of CACHE_RADIUS. */
  collectBoxes(
    world: World,
    doors: Iterable<WorldObject>,
    center: Location,
    radius: number,
  ): Box[] {
    const boxes = this.#getBuildings(world, center).filter((box) => isNear(box, center, radius));
    // A door's position in the view is rounded. With the margin, a point that the server has stopped
    // at the exact face is never inside the box, where the box would be ignored.
    const margin = 1 / 64;
    for (const { x, y, z, heading, isOpen, doorWidth = 2 * DOOR_HALF_WIDTH } of doors) {
      const isFacingAlongX = Math.round((2 * heading) / Math.PI + 1e-6) % 2 === 0;
      const halfX = (isFacingAlongX ? DOOR_HALF_WIDTH : doorWidth / 2) - margin;
      const halfY = (isFacingAlongX ? doorWidth / 2 : DOOR_HALF_WIDTH) - margin;
      const box = {
        min: { x: x - halfX, y: y - halfY, z: z - QUANTUM },
        max: { x: x + halfX, y: y + halfY, z: z + DOOR_HEIGHT },
      };
      if (!isOpen && isNear(box, center, radius)) boxes.push(box);
    }
    return boxes;
  }

  #getBuildings(world: World, center: Location): Box[] {
    const cache = this.#cache;
    if (
      cache?.world === world &&
      cache.center.instance === center.instance &&
      getDistance(cache.center, center) < CACHE_RADIUS / 2
    ) {
      return cache.boxes;
    }
    const { id } = getDefinedInstance(world, center.instance);
    const boxes = world.buildings
      .filter(({ instance }) => instance === id)
      .map(({ minX, minY, maxX, maxY, height }) => ({
        min: { x: minX - QUANTUM, y: minY - QUANTUM, z: -QUANTUM },
        max: { x: maxX, y: maxY, z: height },
      }))
      .filter((box) => isNear(box, center, CACHE_RADIUS));
    this.#cache = { world, center, boxes };
    return boxes;
  }
}

// Returns where the segment from `from` to `to` enters `box`.
function findHit(from: Vector3, to: Vector3, { min, max }: Box) {
  let entry = { fraction: -Infinity, axis: "x" as keyof Vector3, face: 0 };
  let exitFraction = 1;
  for (const axis of AXES) {
    const distance = to[axis] - from[axis];
    if (distance === 0) {
      if (from[axis] <= min[axis] || from[axis] >= max[axis]) return undefined;
      continue;
    }
    const [face, farFace] = distance > 0 ? [min[axis], max[axis]] : [max[axis], min[axis]];
    const fraction = (face - from[axis]) / distance;
    if (fraction > entry.fraction) entry = { fraction, axis, face };
    exitFraction = Math.min(exitFraction, (farFace - from[axis]) / distance);
  }
  return entry.fraction >= 0 && entry.fraction < exitFraction ? entry : undefined;
}

/** Returns the heights that moves can reach. Only the server knows the ground of a level. */
export function getHeightRange(world: World, location: Location, canFly: boolean): HeightRange {
  const level = findLevel(world, location.instance);
  if (canFly) return { min: level?.floorHeight ?? 0, max: MAX_ALTITUDE };
  return level ? { min: location.z, max: location.z } : { min: 0, max: world.flightCeiling };
}

/** Returns the end of the path from `from` toward `target`. A box that contains `from` is ignored. */
export function clipPath(from: Vector3, target: Vector3, boxes: Box[], world: World, heights?: HeightRange): Vector3 {
  const { bounds, flightCeiling = 0 } = world;
  const clamp = (value: number, min: number, max: number) => Math.max(min, Math.min(value, max));
  const to = {
    x: clamp(target.x, bounds.minX, bounds.maxX - QUANTUM),
    y: clamp(target.y, bounds.minY, bounds.maxY - QUANTUM),
    z: clamp(target.z, heights?.min ?? 0, Math.max(from.z, heights?.max ?? flightCeiling)),
  };
  for (let slideCount = 0; slideCount < MAX_SLIDE_COUNT; ++slideCount) {
    let firstHit;
    for (const box of boxes) {
      const hit = findHit(from, to, box);
      if (hit && (!firstHit || hit.fraction < firstHit.fraction)) firstHit = hit;
    }
    if (!firstHit) return to;
    to[firstHit.axis] = firstHit.face;
  }
  return from;
}
