// Decides when to dial again. Times are in ms.
//
// Browsers delay new WebSockets after failed ones. Chromium's delay doubles with each failure of the
// last 4 minutes: it is at most 0.3 s after 12 failures, and 1 to 5 s after 16.
const FAILURE_WINDOW = 240_000;
const UNTHROTTLED_FAILURE_COUNT = 12;
const MAX_BROWSER_DELAY = 5000;

interface Backoff {
  firstDelay: number;
  factor: number;
  maxDelay: number;
}

// Without an active connection the player waits, so a longer delay would cost more than it saves.
const ACTIVE_BACKOFF: Backoff = { firstDelay: 100, factor: 1.5, maxDelay: 4000 };
// A gateway that stays down must not make the browser delay the dial after the next failure.
const STANDBY_BACKOFF: Backoff = { firstDelay: 250, factor: 2, maxDelay: 60_000 };
const MAX_TIMEOUT_FACTOR = 4;
const MAX_TIMELY_ANSWER_DELAY = 500; // A quarter of the shortest timeout.
const ANSWER_RETENTION = 16_000;
const MAX_JITTER_FRACTION = 0.2;

export class RedialSchedule {
  /** The dials since `restartBackoff`. */
  attemptCount = 0;
  /** The timeouts of active connections since the latest welcome. */
  timeoutCount = 0;
  #dialTime = 0;
  #jitterFactor = 1;
  #answerDelay = 0;
  #answerTime = 0;
  #minAnswerDelay?: number; // What the client's own link needs.
  #failureTimes: number[] = [];

  /** Returns the earliest time of the next dial. */
  getDialTime(isForStandby: boolean): number {
    if (this.attemptCount === 0) return 0;
    const { firstDelay, factor, maxDelay } = isForStandby ? STANDBY_BACKOFF : ACTIVE_BACKOFF;
    const delay = Math.min(maxDelay, firstDelay * factor ** (this.attemptCount - 1));
    return this.#dialTime + delay * this.#jitterFactor;
  }

  /** Returns how long a browser may delay a dial that was made at `dialTime`. */
  getBrowserDelay(dialTime: number): number {
    const oldestTime = this.#failureTimes.at(-UNTHROTTLED_FAILURE_COUNT - 1) ?? -Infinity;
    return dialTime - oldestTime < FAILURE_WINDOW ? MAX_BROWSER_DELAY : 0;
  }

  /** Whether the latest answer took so long that earlier timeouts indicate no failure. */
  get hasSlowAnswer(): boolean {
    return this.#answerDelay > MAX_TIMELY_ANSWER_DELAY;
  }

  /**
   * Each attempt adds to an overload, so the timeout doubles after each pass over the gateways, and grows
   * with the delay of a recent answer or the fastest one.
   */
  getTimeoutFactor(addressCount: number): number {
    const passCount = Math.floor(this.timeoutCount / Math.max(2, addressCount));
    const delay = performance.now() < this.#answerTime + ANSWER_RETENTION ? this.#answerDelay : (this.#minAnswerDelay ?? 0) / 2;
    return Math.min(Math.max(2 ** passCount, delay / MAX_TIMELY_ANSWER_DELAY), MAX_TIMEOUT_FACTOR);
  }

  /** Call it for the first message of an active connection. */
  recordAnswer(dialTime: number, now: number): void {
    this.#answerDelay = now - dialTime;
    this.#answerTime = now;
    this.recordStandbyAnswer(dialTime, now);
  }

  recordStandbyAnswer(dialTime: number, now: number): void {
    this.#minAnswerDelay = Math.min(this.#minAnswerDelay ?? Infinity, now - dialTime);
  }

  recordDial(now: number): void {
    ++this.attemptCount;
    this.#dialTime = now;
    this.#jitterFactor = 1 + Math.random() * MAX_JITTER_FRACTION;
  }

  /** A connection ended before its handshake did. */
  recordFailure(now: number): void {
    this.#failureTimes = [...this.#failureTimes.slice(-UNTHROTTLED_FAILURE_COUNT), now];
  }

  skipDelay(): void {
    this.#dialTime = -Infinity;
  }

  restartBackoff(): void {
    this.attemptCount = 0;
  }
}
