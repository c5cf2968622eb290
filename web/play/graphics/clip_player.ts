// Selects the clip of one figure from its state, and the rows of the joint texture that show it.
import type { WorldObject } from "@nimbara/client";
import { getStance } from "../stance.js";
import type { BakedClip } from "./model_baker.js";

const MIN_WALKING_SPEED = 0.3; // In m/s, as is the next.
const MIN_RUNNING_SPEED = 5.5;
const FADE_DURATION_S = 0.15;
const STANCE_STATES = { standing: "", crouching: "crouch", handsUp: "hands_up", aiming: "aim" };

export class ClipPlayer {
  row = 0;
  /** The pose before the latest change of the clip, which fades out. */
  formerRow = 0;
  formerWeight = 0;
  #clips?: ReadonlyMap<string, BakedClip>;
  #clip?: BakedClip;
  #startTime = 0;

  /** `speed` is in m/s, and `now` in ms. `phase`, from 0 to 1, keeps the figures of a crowd out of step. */
  advanceClip(clips: ReadonlyMap<string, BakedClip>, object: WorldObject, speed: number, now: number, phase: number): void {
    // These two play once, and hold their last pose.
    const heldClip = object.health === 0 ? clips.get("incapacitated") : object.isOpen ? clips.get("open") : undefined;
    const clip = heldClip ?? (object.health === 0 ? undefined : (clips.get(STANCE_STATES[getStance(object.posture)]) ??
      (speed > MIN_RUNNING_SPEED ? clips.get("run") : undefined) ?? (speed > MIN_WALKING_SPEED ? clips.get("walk") : undefined) ?? clips.get("idle")));
    if (clips !== this.#clips) {
      [this.#clips, this.#clip, this.#startTime] = [clips, clip, -Infinity];
    } else if (clip !== this.#clip) {
      [this.formerRow, this.#clip, this.#startTime] = [this.row, clip, now];
    }
    const elapsed = (now - this.#startTime) / 1000;
    this.formerWeight = Math.max(0, 1 - elapsed / FADE_DURATION_S);
    const progress = !clip?.duration ? 0 : heldClip ? Math.min(1, elapsed / clip.duration) : (now / 1000 / clip.duration + phase) % 1;
    this.row = clip ? clip.firstRow + Math.round(progress * (clip.rowCount - 1)) : 0;
  }
}
