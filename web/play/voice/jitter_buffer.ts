// Decides when each frame of one speaker plays. Times are in seconds, on the listener's audio clock.
export const FRAME_DURATION = 0.02;
const WINDOW_FRAME_COUNT = 250;
const COVERED_FRACTION = 0.97; // The buffer is as long as this share of the recent frames have needed.
const SCHEDULING_MARGIN = 0.03; // The audio thread renders ahead of the clock that the page reads.
const MAX_EXTRA_DELAY = 0.4; // Compared with the fastest recent frame. A later one is dropped.
const MAX_EXCESS_DELAY = 0.06;
const SHRINK_INTERVAL_FRAME_COUNT = 25; // During speech, only one frame in this many is skipped.
const MAX_LATE_FRAME_COUNT = 25; // After more in a row, the route or the speaker's clock has changed.
const MAX_SEQUENCE_STEP = 3000;

export class JitterBuffer {
  #transits: number[] = []; // Each recent frame's arrival time minus its media time.
  #sequence?: number;
  #mediaTime = 0;
  #offset = 0; // From a frame's media time to its playout.
  #endTime = -Infinity; // Of the latest scheduled frame.
  #frameCount = 0;
  #lateFrameCount = 0;

  /** Returns when the frame starts to play, or undefined if it is dropped. No two frames overlap. */
  scheduleFrame(sequence: number, now: number): number | undefined {
    const step = (sequence - (this.#sequence ?? sequence - 1)) | 0;
    if (Math.abs(step) > MAX_SEQUENCE_STEP || this.#lateFrameCount >= MAX_LATE_FRAME_COUNT) this.#transits = [];
    else if (step <= 0) return void ++this.#lateFrameCount;
    this.#sequence = sequence;
    this.#mediaTime += step * FRAME_DURATION;
    const transit = now - this.#mediaTime;
    if (this.#transits.length > 0 && transit > Math.min(...this.#transits) + MAX_EXTRA_DELAY) return void ++this.#lateFrameCount;
    this.#lateFrameCount = 0;
    if (this.#transits.push(transit) > WINDOW_FRAME_COUNT) this.#transits.shift();

    // After a silence or an underrun, the delay can change without a further gap.
    if (step > 1 || this.#transits.length === 1 || this.#endTime < now) {
      this.#offset = Math.max(this.#getTargetOffset(), transit + SCHEDULING_MARGIN, this.#endTime - this.#mediaTime);
    } else if (++this.#frameCount % SHRINK_INTERVAL_FRAME_COUNT === 0 && this.#offset > this.#getTargetOffset() + MAX_EXCESS_DELAY) {
      this.#offset -= FRAME_DURATION;
      return undefined;
    }
    // A speaker who sends faster than it plays must not build up a delay.
    if (this.#offset > transit + MAX_EXTRA_DELAY + SCHEDULING_MARGIN) {
      this.#offset -= FRAME_DURATION;
      return undefined;
    }
    this.#endTime = this.#mediaTime + this.#offset + FRAME_DURATION;
    return this.#mediaTime + this.#offset;
  }

  #getTargetOffset(): number {
    const sorted = Float64Array.from(this.#transits).sort();
    return (sorted[Math.floor(COVERED_FRACTION * sorted.length)] ?? 0) + SCHEDULING_MARGIN;
  }
}
