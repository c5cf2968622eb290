// A kinematic capsule with gravity, like the character controller of a game engine. It keeps to the
// limits within which the server adopts a pose report.
import { Vector3 } from "three";
import { entersBox, findGround, pushCapsule, type Solids, STEP_HEIGHT } from "./collider.js";

export const JUMP_HEIGHT = 1;
const GRAVITY = 9.81;
const MAX_FALL_SPEED = 48;
const MIN_WALKABLE_NORMAL_Z = 0.71; // The server allows slopes of 45°.
const MAX_SUBSTEP_LENGTH = 0.12; // Below any radius, so that no substep passes a wall.
const MAX_PUSH_COUNT = 5;

export class Body {
  /** The position of the feet. */
  readonly position = new Vector3();
  radius = 0;
  /** In m/s. With it, the body flies, and has no gravity. */
  climbRate?: number;
  /** In m/s; absent on the ground. */
  #verticalSpeed?: number;

  get isOnGround(): boolean {
    return this.#verticalSpeed === undefined;
  }

  startJump(): void {
    this.#verticalSpeed ??= Math.sqrt(2 * GRAVITY * JUMP_HEIGHT);
  }

  endFall(): void {
    this.#verticalSpeed = undefined;
  }

  /** Moves for `duration` seconds at a horizontal velocity, and slides along what it hits. */
  advance(solids: Solids, velocityX: number, velocityY: number, duration: number): void {
    if (this.climbRate !== undefined) this.endFall();
    const speed = Math.hypot(velocityX, velocityY, this.#verticalSpeed ?? 0);
    const substepCount = Math.max(1, Math.ceil((speed * duration) / MAX_SUBSTEP_LENGTH));
    const substepDuration = duration / substepCount;
    const displacement = new Vector3(velocityX, velocityY, 0).multiplyScalar(substepDuration);
    for (let index = 0; index < substepCount; ++index) {
      if (velocityX !== 0 || velocityY !== 0) this.#tryMove(solids, displacement);
      if (this.climbRate === undefined) this.#moveVertically(solids, substepDuration);
      else this.#tryMove(solids, new Vector3(0, 0, this.climbRate * substepDuration));
    }
  }

  #moveVertically(solids: Solids, duration: number): void {
    const { height, normal } = findGround(solids, this.position);
    const clearance = this.position.z - height;
    const speed = Math.max(-MAX_FALL_SPEED, (this.#verticalSpeed ?? 0) - GRAVITY * duration);
    const isLanding = normal.z >= MIN_WALKABLE_NORMAL_Z && clearance <= (this.isOnGround ? STEP_HEIGHT : -speed * duration);
    const rise = isLanding ? -clearance : speed * duration;
    const isFree = rise === 0 || this.#tryMove(solids, new Vector3(0, 0, rise));
    // A capsule that can't fall rests on an edge, or between two slopes.
    this.#verticalSpeed = isLanding || (!isFree && speed < 0) ? undefined : isFree ? speed : 0;
  }

  #tryMove(solids: Solids, displacement: Vector3): boolean {
    const target = this.position.clone().add(displacement);
    const { z } = target;
    for (let pushCount = 0; pushCount <= MAX_PUSH_COUNT; ++pushCount) {
      const { height, normal } = findGround(solids, target.setZ(z));
      if (height > z && normal.z < MIN_WALKABLE_NORMAL_Z) {
        const distance = ((height - z) * normal.z + 0.001) / (1 - normal.z ** 2);
        target.addScaledVector(normal, distance);
      } else if (!pushCapsule(solids, target.setZ(Math.max(z, height)), this.radius)) {
        if (entersBox(solids, this.position, target)) return false;
        this.position.copy(target);
        return true;
      } else if (displacement.z > 0) {
        return false; // The push of a sloped ceiling would add to the horizontal speed.
      }
    }
    return false;
  }
}
