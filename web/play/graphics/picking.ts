// Finds the figures that a ray from the camera hits.
import { Box3, Matrix4, type Ray, Vector3 } from "three";
import { type Figure, isPerson, isVehicle } from "./figures.js";

export interface FigureHit {
  figure: Figure;
  /** Along the ray. */
  distance: number;
  /** Between the ray and the figure's vertical axis. */
  axisDistance: number;
}

/** Returns the hits within `maxDistance`, nearest first. */
export function listFigureHits(ray: Ray, figures: Figure[], maxDistance: number): FigureHit[] {
  const hits = figures.map((figure) => {
    const { object, pose, outfit } = figure;
    const [x, y, z] = isVehicle(object) ? [2.2, 1, 1.6] : object.kind === "shop" ? [1.3, 1, 2.8] : [0.4, 0.4, 1.85];
    const localRay = ray.clone().applyMatrix4(new Matrix4().makeRotationZ(pose.heading).setPosition(pose.x, pose.y, pose.z).invert());
    // The server tests a shot against the same body for every model of a person.
    const bounds = outfit && !isPerson(object) ? outfit.bounds : new Box3(new Vector3(-x, -y, 0), new Vector3(x, y, z));
    const point = localRay.intersectBox(bounds, new Vector3());
    const axisDistance = Math.sqrt(localRay.distanceSqToSegment(new Vector3(), new Vector3(0, 0, z)));
    return { figure, distance: point?.distanceTo(localRay.origin) ?? Infinity, axisDistance };
  });
  return hits.filter(({ distance }) => distance < maxDistance).sort((first, second) => first.distance - second.distance);
}
