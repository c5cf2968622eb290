// A third-person camera that the mouse or two fingers turn and zoom, and that stays in front of walls.
import { getTurn, type Pose } from "@nimbara/client";
import { MathUtils, PerspectiveCamera, Ray, Vector3 } from "three";
import type { Point } from "../area.js";
import { castRay, type Solids } from "../physics/collider.js";

export const VIEW_DISTANCE = 280; // In meters, as are the next five.
const NEAR_DISTANCE = 0.2;
const WALL_CLEARANCE = 0.35; // It exceeds the distance to the corners of the near plane.
const FOCUS_HEIGHT = 1.5;
const MIN_DISTANCE = 3;
const MAX_DISTANCE = 70;
const MIN_PITCH = -0.2; // In radians below the horizon, as are the next two.
const MAX_PITCH = 1.45;
const INDOOR_PITCH = 0.14;
const RADIANS_PER_PIXEL = 0.005;

export class FollowCamera {
  readonly camera = new PerspectiveCamera(58, 1, NEAR_DISTANCE, VIEW_DISTANCE);
  readonly focus = new Vector3();
  /** The direction of the view, counterclockwise from east. */
  heading = Math.PI / 2;
  #requestedPitch = 0.3;
  #requestedDistance = 10;
  #pitch = this.#requestedPitch;
  #distance = this.#requestedDistance;
  readonly #pointers = new Map<number, Point>(); // Those that are pressed, by id.

  constructor(canvas: HTMLCanvasElement) {
    this.camera.up.set(0, 0, 1);
    canvas.addEventListener("pointerdown", (event) => {
      canvas.setPointerCapture(event.pointerId);
      this.#pointers.set(event.pointerId, event);
    });
    for (const name of ["pointerup", "pointercancel"] as const) canvas.addEventListener(name, ({ pointerId }) => this.#pointers.delete(pointerId));
    canvas.addEventListener("pointermove", (event) => this.#followPointer(event));
    canvas.addEventListener("wheel", ({ deltaY }) => this.#scaleDistance(Math.exp(deltaY / 800)), { passive: true });
  }

  /** `vehicleSpeed` is in m/s, and absent on foot. `elapsed` is the time since the last call, in s. */
  followPose(pose: Pose, vehicleSpeed: number | undefined, solids: Solids, elapsed: number): void {
    const getWeight = (rate: number) => 1 - Math.exp(-rate * elapsed);
    if (vehicleSpeed && this.#pointers.size === 0) this.heading += getTurn(this.heading, pose.heading) * getWeight(3);
    this.focus.set(pose.x, pose.y, pose.z + FOCUS_HEIGHT);
    const distance = this.#requestedDistance * (vehicleSpeed === undefined ? 1 : 1.1 + vehicleSpeed / 80);
    // Below a ceiling, a lower camera is better than a nearer one.
    const indoorPitch = Math.min(INDOOR_PITCH, this.#requestedPitch);
    const isIndoors = this.#measureFreeDistance(solids, indoorPitch, distance) > this.#measureFreeDistance(solids, this.#requestedPitch, distance) + 1;
    this.#pitch = MathUtils.lerp(this.#pitch, isIndoors ? indoorPitch : this.#requestedPitch, getWeight(12));
    const freeDistance = this.#measureFreeDistance(solids, this.#pitch, distance);
    this.#distance = Math.min(freeDistance, MathUtils.lerp(this.#distance, freeDistance, getWeight(4)));
    this.#createRay(this.#pitch).at(this.#distance, this.camera.position);
    this.camera.lookAt(this.focus);
    this.camera.aspect = innerWidth / innerHeight;
    this.camera.updateProjectionMatrix();
    this.camera.updateMatrixWorld();
  }

  #followPointer(event: PointerEvent): void {
    const previous = this.#pointers.get(event.pointerId);
    if (!previous) return;
    this.#pointers.set(event.pointerId, event);
    const other = [...this.#pointers.values()].find((pointer) => pointer !== event);
    if (other) return this.#scaleDistance(Math.hypot(previous.x - other.x, previous.y - other.y, 1) / Math.hypot(event.x - other.x, event.y - other.y, 1));
    this.heading -= (event.x - previous.x) * RADIANS_PER_PIXEL;
    this.#requestedPitch = MathUtils.clamp(this.#requestedPitch + (event.y - previous.y) * RADIANS_PER_PIXEL, MIN_PITCH, MAX_PITCH);
  }

  #scaleDistance(factor: number): void {
    this.#requestedDistance = MathUtils.clamp(this.#requestedDistance * factor, MIN_DISTANCE, MAX_DISTANCE);
  }

  // It leads from the focus to the camera.
  #createRay(pitch: number, heading = this.heading): Ray {
    return new Ray(this.focus, new Vector3(-Math.cos(heading) * Math.cos(pitch), -Math.sin(heading) * Math.cos(pitch), Math.sin(pitch)));
  }

  // The four outer rays keep the near plane out of a wall that is beside the central one.
  #measureFreeDistance(solids: Solids, pitch: number, maxDistance: number): number {
    const centralDistance = castRay(solids, this.#createRay(pitch), maxDistance + WALL_CLEARANCE);
    const spread = Math.atan2(0.8 * WALL_CLEARANCE, centralDistance);
    const outerDistances = [-spread, spread]
      .flatMap((angle) => [this.#createRay(pitch + angle), this.#createRay(pitch, this.heading + angle)])
      .map((ray) => castRay(solids, ray, centralDistance));
    return Math.max(0.01, Math.min(...outerDistances) - WALL_CLEARANCE);
  }
}
