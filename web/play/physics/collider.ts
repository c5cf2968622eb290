// Queries of what is solid: the level's triangles, boxes, the floor and the world's bounds.
import type { Box, Rectangle } from "@nimbara/client";
import { Box3, DoubleSide, Line3, MathUtils, Ray, Vector3 } from "three";
import type { MeshBVH } from "three-mesh-bvh";

export const STEP_HEIGHT = 0.48; // In meters; the server allows 0.5.
const BODY_HEIGHT = 1.8;
const CONTACT_TOLERANCE = 0.005;
const UP = new Vector3(0, 0, 1);
const DOWN = new Vector3(0, 0, -1);

export interface Solids {
  triangles?: MeshBVH;
  boxes: readonly Box[];
  floorHeight: number;
  bounds: Rectangle;
}

export interface Ground {
  height: number;
  /** It points upwards. */
  normal: Vector3;
}

function isOverBox({ x, y }: Vector3, { min, max }: Box): boolean {
  return x > min.x && x < max.x && y > min.y && y < max.y;
}

/** Returns the highest surface that is at most one step above `feet`. */
export function findGround({ triangles, boxes, floorHeight }: Solids, feet: Vector3): Ground {
  let height = floorHeight;
  for (const box of boxes) {
    if (box.max.z <= feet.z + CONTACT_TOLERANCE && isOverBox(feet, box)) height = Math.max(height, box.max.z);
  }
  const hit = triangles?.raycastFirst(new Ray(feet.clone().setZ(feet.z + STEP_HEIGHT), DOWN), DoubleSide);
  if (!hit?.face || hit.point.z < height) return { height, normal: UP };
  return { height: hit.point.z, normal: hit.face.normal.multiplyScalar(Math.sign(hit.face.normal.z)) };
}

/** Returns the distance to the first solid on `ray`, or `maxDistance` if that is less. */
export function castRay({ triangles, boxes, floorHeight }: Solids, ray: Ray, maxDistance: number): number {
  let distance = triangles?.raycastFirst(ray, DoubleSide, 0, maxDistance)?.distance ?? maxDistance;
  if (ray.direction.z < 0) distance = Math.min(distance, (floorHeight - ray.origin.z) / ray.direction.z);
  const box = new Box3();
  const point = new Vector3();
  for (const { min, max } of boxes) {
    box.min.copy(min);
    box.max.copy(max);
    if (!box.containsPoint(ray.origin) && ray.intersectBox(box, point)) distance = Math.min(distance, point.distanceTo(ray.origin));
  }
  return distance;
}

/**
 * Pushes `feet` horizontally out of what an upright capsule overlaps, and returns whether it
 * overlapped anything. The capsule starts one step above the feet.
 */
export function pushCapsule({ triangles, boxes, bounds }: Solids, feet: Vector3, radius: number): boolean {
  let hasOverlap = false;
  const pushAway = (x: number, y: number, minDistance: number) => {
    const distance = Math.hypot(feet.x - x, feet.y - y);
    if (distance > minDistance - CONTACT_TOLERANCE) return;
    hasOverlap = true;
    if (distance < CONTACT_TOLERANCE / 100) return; // A ceiling has no horizontal direction.
    feet.x = x + ((feet.x - x) * minDistance) / distance;
    feet.y = y + ((feet.y - y) * minDistance) / distance;
  };
  for (const box of boxes) {
    const { min, max } = box;
    // As on the server, a box does not block what it already contains.
    if (max.z <= feet.z + CONTACT_TOLERANCE || min.z >= feet.z + BODY_HEIGHT || isOverBox(feet, box)) continue;
    pushAway(MathUtils.clamp(feet.x, min.x, max.x), MathUtils.clamp(feet.y, min.y, max.y), radius);
  }

  const bottom = feet.z + STEP_HEIGHT + radius;
  const top = Math.max(bottom + CONTACT_TOLERANCE, feet.z + BODY_HEIGHT - radius);
  const axis = new Line3(feet.clone().setZ(bottom), feet.clone().setZ(top));
  const capsuleBounds = new Box3().setFromPoints([axis.start, axis.end]).expandByScalar(radius);
  const [surfacePoint, axisPoint] = [new Vector3(), new Vector3()];
  triangles?.shapecast({
    intersectsBounds: (box) => box.intersectsBox(capsuleBounds),
    intersectsTriangle: (triangle) => {
      axis.start.set(feet.x, feet.y, bottom);
      axis.end.set(feet.x, feet.y, top);
      if (triangle.closestPointToSegment(axis, surfacePoint, axisPoint) >= radius) return;
      pushAway(surfacePoint.x, surfacePoint.y, Math.sqrt(radius ** 2 - (axisPoint.z - surfacePoint.z) ** 2));
    },
  });
  feet.x = MathUtils.clamp(feet.x, bounds.minX, bounds.maxX - CONTACT_TOLERANCE);
  feet.y = MathUtils.clamp(feet.y, bounds.minY, bounds.maxY - CONTACT_TOLERANCE);
  return hasOverlap;
}

/** Returns whether a move from `from` to `to` enters a box, as it can from a spawn point on its face. */
export function entersBox({ boxes }: Solids, from: Vector3, to: Vector3): boolean {
  return boxes.some((box) => to.z > box.min.z && to.z < box.max.z - CONTACT_TOLERANCE && isOverBox(to, box) && !isOverBox(from, box));
}
