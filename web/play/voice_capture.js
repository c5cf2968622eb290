// An AudioWorklet that posts the microphone's samples in frames of 20 ms, each with its number on the audio clock.
/* global AudioWorkletProcessor, currentFrame, registerProcessor */
const FRAME_SAMPLE_COUNT = 960;

registerProcessor("voice-capture", class extends AudioWorkletProcessor {
  #samples = new Float32Array(FRAME_SAMPLE_COUNT);

  /**
   * @param {Float32Array[][]} inputs
   * @returns {boolean}
   */
  process([[channel]]) {
    for (let index = 0; index < (channel?.length ?? 0); index++) {
      const offset = (currentFrame + index) % FRAME_SAMPLE_COUNT;
      this.#samples[offset] = channel[index];
      if (offset < FRAME_SAMPLE_COUNT - 1) continue;
      this.port.postMessage({ samples: this.#samples, sequence: Math.floor((currentFrame + index) / FRAME_SAMPLE_COUNT) });
      this.#samples.fill(0);
    }
    return true;
  }
});
