// Predicts the own character's pose. Each saved pose restarts the prediction: the moves since the
// local time that it corresponds to are replayed, and the difference fades out. Times are in ms.
import { type Box, clipPath, type HeightRange } from "./collision.js";
import { getDistance, type Pose, type Vector3 } from "./geometry.js";
import type { World } from "./world.js";

export interface Move {
  sequence: number;
  sendTime: number;
  velocity: Vector3;
  heading: number;
}

export interface SavedState {
  pose: Pose;
  slot: number;
  lastMoveSequence: number;
}

export interface Surroundings {
  world: World;
  boxes: Box[];
  maxSpeed: number; // In m/s.
  clockRate: number;
  heights?: HeightRange;
}

/** The longest movement that is displayed without a saved pose. */
export const PREDICTION_HORIZON = 1000;
const CORRECTION_TIME_CONSTANT = 100;
const OFFSET_SMOOTHING_FACTOR = 0.1;
const MAX_OFFSET_ERROR_STEP_COUNT = 3;
const TELEPORT_MARGIN_M = 2;

export class Predictor {
  #moves: Move[] = []; // The latest saved one, then those that are not saved.
  #savedSequence = 0;
  #slotOffset = Infinity; // A slot shows the moves up to the local time slot * step + offset.
  #surroundings?: Surroundings;
  #position: Vector3 = { x: 0, y: 0, z: 0 };
  #heading = 0;
  #time = 0; // The time of #position.
  #movingDuration = 0; // Since the saved pose.
  #error: Vector3 = { x: 0, y: 0, z: 0 }; // Displayed minus predicted, at #errorTime.
  #errorTime = 0;

  addMove(move: Move): void {
    this.#advanceTo(move.sendTime);
    this.#moves.push(move);
  }

  /** For a change of the obstacles between two saved poses. */
  setSurroundings(surroundings: Surroundings, now: number): void {
    this.#advanceTo(now);
    this.#surroundings = surroundings;
  }

  reconcile(saved: SavedState, surroundings: Surroundings, now: number): void {
    const displayed = this.#surroundings ? this.getPose(now) : saved.pose;
    const step = surroundings.world.stepDurationMs;
    const savedIndex = this.#moves.findIndex((move) => move.sequence === saved.lastMoveSequence);
    const savedMove = this.#moves[savedIndex];
    if (savedMove && savedMove.sequence > this.#savedSequence) {
      this.#updateOffset(
        savedMove.sendTime + step / surroundings.clockRate - saved.slot * step,
        step,
      );
      this.#moves.splice(0, savedIndex);
    }
    this.#savedSequence = saved.lastMoveSequence;
    this.#surroundings = surroundings;
    this.#position = saved.pose;
    this.#heading = saved.pose.heading;
    this.#movingDuration = 0;
    // Until the first move is saved, every move is still ahead.
    const savedTime = this.#slotOffset === Infinity ? 0 : saved.slot * step + this.#slotOffset;
    this.#time = Math.max(now - PREDICTION_HORIZON, Math.min(now, savedTime));
    this.#advanceTo(now);

    const { x, y, z } = this.#position;
    const maxError = (surroundings.maxSpeed * PREDICTION_HORIZON) / 1000 + TELEPORT_MARGIN_M;
    const weight = getDistance(displayed, this.#position) > maxError ? 0 : 1;
    this.#error = {
      x: (displayed.x - x) * weight,
      y: (displayed.y - y) * weight,
      z: (displayed.z - z) * weight,
    };
    this.#errorTime = now;
  }

  getPose(now: number): Pose {
    this.#advanceTo(now);
    const weight = Math.exp(Math.min(0, this.#errorTime - now) / CORRECTION_TIME_CONSTANT);
    const move = this.#moves.at(-1);
    return {
      x: this.#position.x + this.#error.x * weight,
      y: this.#position.y + this.#error.y * weight,
      z: this.#position.z + this.#error.z * weight,
      heading: move && move.sequence > this.#savedSequence ? move.heading : this.#heading,
    };
  }

  // The phase of a move within its step is noise; a change of the latency or of the slots is not.
  #updateOffset(sample: number, step: number): void {
    const error = sample - this.#slotOffset;
    if (Math.abs(error) > MAX_OFFSET_ERROR_STEP_COUNT * step) this.#slotOffset = sample;
    else this.#slotOffset += OFFSET_SMOOTHING_FACTOR * error;
  }

  #advanceTo(now: number): void {
    if (!this.#surroundings || now <= this.#time) return;
    for (const [index, move] of this.#moves.entries()) {
      const isSaved = move.sequence <= this.#savedSequence;
      const startTime = isSaved ? this.#time : Math.max(this.#time, move.sendTime);
      const endTime = Math.min(now, this.#moves[index + 1]?.sendTime ?? now);
      this.#applyVelocity(move.velocity, endTime - startTime, this.#surroundings);
    }
    this.#time = now;
  }

  #applyVelocity(velocity: Vector3, duration: number, surroundings: Surroundings): void {
    const { world, boxes, maxSpeed, clockRate } = surroundings;
    const speed = Math.hypot(velocity.x, velocity.y, velocity.z);
    if (speed === 0) return;
    for (let remaining = duration; remaining > 0; remaining -= world.stepDurationMs) {
      const allowed = PREDICTION_HORIZON - this.#movingDuration;
      const slice = Math.min(remaining, world.stepDurationMs, allowed);
      const factor = (Math.min(1, maxSpeed / speed) * clockRate * slice) / 1000;
      const from = this.#position;
      const target = {
        x: from.x + velocity.x * factor,
        y: from.y + velocity.y * factor,
        z: from.z + velocity.z * factor,
      };
      this.#position = clipPath(from, target, boxes, world, surroundings.heights);
      if (getDistance(from, this.#position) === 0) return;
      this.#movingDuration += slice;
    }
  }
}
