// Turns the held keys and the touch controls into commands of the avatar.
import { isGameKey, isInControl } from "./keyboard.js";
import type { Avatar } from "./physics/avatar.js";
import { TouchControls } from "./touch_controls.js";

// The physics has its own timer, so that slow graphics delay no pose report.
const PHYSICS_INTERVAL_MS = 20;

export class Controls {
  readonly #avatar: Avatar;
  readonly #getViewHeading: () => number;
  readonly #heldKeys = new Set<string>();
  readonly #touch: TouchControls;

  constructor(avatar: Avatar, getViewHeading: () => number) {
    this.#avatar = avatar;
    this.#getViewHeading = getViewHeading;
    this.#touch = new TouchControls(() => avatar.startJump());
    addEventListener("keydown", (event) => {
      if (!isGameKey(event)) return;
      this.advanceAvatar(event.timeStamp);
      this.#heldKeys.add(event.code);
      if (event.code === "Space" && !isInControl(event)) avatar.startJump();
    });
    addEventListener("keyup", (event) => {
      this.advanceAvatar(event.timeStamp);
      this.#heldKeys.delete(event.code);
    });
    addEventListener("blur", () => this.#heldKeys.clear());
    // The timers of a hidden page are too slow for physics.
    document.addEventListener("visibilitychange", () => {
      this.#heldKeys.clear();
      this.#touch.releaseControls();
      avatar.stopReporting();
    });
    setInterval(() => this.advanceAvatar(performance.now()), PHYSICS_INTERVAL_MS);
  }

  advanceAvatar(now: number): void {
    const isHeld = (...codes: string[]) => Number(codes.some((code) => this.#heldKeys.has(code)));
    this.#avatar.advanceTo(now, {
      forward: isHeld("KeyW", "ArrowUp") - isHeld("KeyS", "ArrowDown") || this.#touch.forward,
      right: isHeld("KeyD", "ArrowRight") - isHeld("KeyA", "ArrowLeft") || this.#touch.right,
      up: isHeld("Space") - isHeld("KeyC") || this.#touch.up,
      isRunning: isHeld("ShiftLeft", "ShiftRight") === 1 || this.#touch.isRunning,
      viewHeading: this.#getViewHeading(),
    });
  }
}
