// The stick and the buttons of a touch screen.
import { getElement } from "./dom.js";

const DEAD_ZONE = 0.2; // Fractions of the stick's radius, as is the next.
const RUNNING_THRESHOLD = 0.95;

export class TouchControls {
  /** From -1 to 1, as are `right` and `up`. */
  forward = 0;
  right = 0;
  up = 0;
  isRunning = false;

  constructor(startJump: () => void) {
    const stick = getElement("stick");
    const moveStick = ({ clientX, clientY }: PointerEvent) => {
      const { x, y, width } = stick.getBoundingClientRect();
      this.#setStick((2 * (clientX - x)) / width - 1, 1 - (2 * (clientY - y)) / width);
    };
    stick.addEventListener("pointerdown", (event) => {
      stick.setPointerCapture(event.pointerId);
      moveStick(event);
    });
    stick.addEventListener("pointermove", (event) => stick.hasPointerCapture(event.pointerId) && moveStick(event));
    const addReleaseListener = (element: HTMLElement, listener: () => void) => {
      for (const name of ["pointerup", "pointercancel"]) element.addEventListener(name, listener);
    };
    addReleaseListener(stick, () => this.#setStick(0, 0));
    for (const [id, up] of [["jump", 1], ["descend", -1]] as const) {
      getElement(id).addEventListener("pointerdown", () => {
        this.up = up;
        if (up > 0) startJump();
      });
      addReleaseListener(getElement(id), () => (this.up = 0));
    }
    getElement("touch-controls").addEventListener("contextmenu", (event) => event.preventDefault());
  }

  releaseControls(): void {
    this.#setStick(0, 0);
    this.up = 0;
  }

  #setStick(right: number, forward: number): void {
    const length = Math.hypot(right, forward);
    const scale = length < DEAD_ZONE ? 0 : 1 / Math.max(1, length);
    Object.assign(this, { right: right * scale, forward: forward * scale, isRunning: length > RUNNING_THRESHOLD });
    getElement("stick-knob").style.translate = `${70 * this.right}% ${-70 * this.forward}%`;
  }
}
