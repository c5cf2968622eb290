// Spaces out the messages of one kind of input while their effects are late, as Nagle's algorithm
// does. Most of an input's cost to a gateway is its message, so an overloaded one catches up.
const MIN_LATE_DELAY_MS = 500;

export class InputPacer {
  readonly #maxIntervalMs: number;
  readonly #sendInputs: () => void;
  #sentSequence = 0;
  #confirmedSequence = 0;
  #sendTime = 0;
  #sample: { sequence: number; time: number } | undefined; // The one input that is timed.
  #lastDelayMs = 0;
  #timer: ReturnType<typeof setTimeout> | undefined;

  /** `sendInputs` sends the held inputs, and calls recordSend. */
  constructor(maxIntervalMs: number, sendInputs: () => void) {
    this.#maxIntervalMs = maxIntervalMs;
    this.#sendInputs = sendInputs;
  }

  /** Calls `sendInputs` now, or when the next message is due. */
  requestSend(): void {
    this.cancelSend();
    const now = performance.now();
    const delayMs = Math.max(this.#lastDelayMs, now - (this.#sample?.time ?? now));
    const waitMs = this.#sendTime + Math.min(delayMs / 2, this.#maxIntervalMs) - now;
    if (this.#confirmedSequence >= this.#sentSequence || delayMs < MIN_LATE_DELAY_MS || waitMs <= 0) {
      this.#sendInputs();
    } else {
      this.#timer = setTimeout(this.requestSend.bind(this), waitMs);
    }
  }

  cancelSend(): void {
    clearTimeout(this.#timer);
    this.#timer = undefined;
  }

  /** `sequence` is the highest of the message. */
  recordSend(sequence: number): void {
    this.#sentSequence = sequence;
    this.#sendTime = performance.now();
    this.#sample ??= { sequence, time: this.#sendTime };
  }

  recordConfirmation(sequence: number): void {
    this.#confirmedSequence = sequence;
    if (this.#sample && sequence >= this.#sample.sequence) {
      this.#lastDelayMs = performance.now() - this.#sample.time;
      this.#sample = undefined;
    }
    if (this.#timer !== undefined) this.requestSend();
  }
}
