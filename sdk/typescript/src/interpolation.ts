// The displayed pose of another object. docs/reference/protocol.md defines the rules, which sdk/cpp shares.
// Times are in ms.
import { getDistance, getTurn, type Pose, type Vector3 } from "./geometry.js";

export const MAX_DRIVING_SPEED = 60; // In m/s.
const JITTER_ALLOWANCE = 100;
const MIN_BLEND_DURATION = 100;
const MAX_BLEND_DURATION = 250;
const TELEPORT_MARGIN_M = 2;

export interface SavedPose extends Pose {
  /** The velocity of the latest step, in m/s of game time. */
  velocity: Vector3;
}

export interface UpdateTiming {
  /** The slot of the frame. Ticks measure no time, because actions take ticks too. */
  slot: number;
  stepDuration: number;
  midIntervalTicks: number;
  farIntervalTicks: number;
  clockRate: number;
}

function copyPose(from: Pose, to: Pose): void {
  to.x = from.x;
  to.y = from.y;
  to.z = from.z;
  to.heading = from.heading;
}

export class Track {
  readonly #saved: Pose = { x: 0, y: 0, z: 0, heading: 0 };
  readonly #velocity: Vector3 = { x: 0, y: 0, z: 0 }; // In m/ms of real time.
  readonly #error: Pose = { x: 0, y: 0, z: 0, heading: 0 }; // Displayed minus projected, at #arrivalTime.
  #slot?: number;
  #isMoving = false;
  #arrivalTime = 0;
  #interval = 0; // The expected time until the next update.
  #stepDuration = 0;

  /** Writes the displayed pose to `pose`, and returns it. */
  samplePose(now: number, pose: Pose): Pose {
    const offset = this.#getTimeOffset(now);
    const blendDuration = Math.min(MAX_BLEND_DURATION, Math.max(MIN_BLEND_DURATION, this.#interval));
    const weight = Math.min(1, Math.max(0, 1 - (now - this.#arrivalTime) / blendDuration));
    pose.x = this.#saved.x + this.#velocity.x * offset + this.#error.x * weight;
    pose.y = this.#saved.y + this.#velocity.y * offset + this.#error.y * weight;
    pose.z = this.#saved.z + this.#velocity.z * offset + this.#error.z * weight;
    pose.heading = this.#saved.heading + this.#error.heading * weight;
    return pose;
  }

  sampleSlot(now: number): number {
    return (this.#slot ?? 0) + (this.#isMoving ? this.#getTimeOffset(now) / this.#stepDuration : 0);
  }

  addUpdate(saved: SavedPose, now: number, timing: UpdateTiming): void {
    const { slot, stepDuration, clockRate } = timing;
    const { x, y, z } = saved.velocity;
    const speed = Math.sqrt(x * x + y * y + z * z);
    const distance = getDistance(this.#saved, saved);
    // An action or another gateway repeats the pose.
    if (this.#slot !== undefined && distance === 0 && saved.heading === this.#saved.heading && speed > 0 === this.#isMoving) return;
    const slotGap = Math.max(1, slot - (this.#slot ?? -Infinity));
    // A slow clock skips slots. A longer gap means that the object was at rest, or is new.
    const maxSlotGap = Math.max(1, timing.farIntervalTicks / clockRate);
    const isPeriodic = slotGap <= maxSlotGap;
    const maxElapsed = Math.min(slotGap, maxSlotGap) * stepDuration;
    const isContinuous = this.#slot !== undefined && distance <= (MAX_DRIVING_SPEED * maxElapsed) / 1000 + TELEPORT_MARGIN_M;
    // The mean speed limits a step that took two pose reports, or that a slow clock has stretched.
    const hasMeanSpeed = isContinuous && isPeriodic && this.#isMoving && speed > 0;
    const scale = hasMeanSpeed ? Math.min(1 / 1000, distance / maxElapsed / speed) : clockRate / 1000;

    const error = this.samplePose(now, this.#error);
    const velocity = this.#velocity;
    velocity.x = x * scale;
    velocity.y = y * scale;
    velocity.z = z * scale;
    if (!isContinuous) copyPose(saved, error);
    error.x -= saved.x - velocity.x * stepDuration;
    error.y -= saved.y - velocity.y * stepDuration;
    error.z -= saved.z - velocity.z * stepDuration;
    error.heading = getTurn(saved.heading, error.heading);
    copyPose(saved, this.#saved);
    this.#slot = slot;
    this.#isMoving = speed > 0;
    this.#arrivalTime = now;
    this.#interval = isPeriodic ? maxElapsed : (timing.midIntervalTicks * stepDuration) / clockRate;
    this.#stepDuration = stepDuration;
  }

  // Returns the displayed time minus that of the saved pose.
  #getTimeOffset(now: number): number {
    return Math.min(Math.max(0, now - this.#arrivalTime), this.#interval + JITTER_ALLOWANCE) - this.#stepDuration;
  }
}
