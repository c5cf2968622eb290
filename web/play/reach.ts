import { type Client, getDistance, type WorldObject } from "@nimbara/client";

// The saved positions lag behind the displayed ones.
const REACH_FRACTION = 0.9;

/** Returns the nearest other object within the interaction radius for which `isMatch` holds. */
export function findNearest(client: Client, isMatch: (object: WorldObject) => boolean): WorldObject | undefined {
  const { location, self } = client;
  let nearest: WorldObject | undefined;
  let nearestDistance = client.world.interactionRadius * REACH_FRACTION;
  for (const object of client.objects.values()) {
    if (Math.abs(object.x - location.x) > nearestDistance || object === self || !isMatch(object)) continue;
    const distance = getDistance(object, location);
    if (distance < nearestDistance) [nearest, nearestDistance] = [object, distance];
  }
  return nearest;
}
