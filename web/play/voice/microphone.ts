// Captures and encodes the player's voice.
import type { SpeechOptions } from "@nimbara/client";
import { FRAME_DURATION } from "./jitter_buffer.js";
import { OPUS_FORMAT } from "./playback.js";

const BITS_PER_SECOND = 24_000;
const PRE_ROLL_FRAME_COUNT = 2; // Voice activation would otherwise cut off the first consonant.
const MAX_ENCODE_QUEUE_SIZE = 25;

interface CapturedFrame {
  samples: Float32Array<ArrayBuffer>;
  sequence: number;
}

export interface MicrophoneListener {
  /** Returns how a frame with this level in dBFS is sent, or undefined if it is not. */
  selectSpeech(level: number): (SpeechOptions & { hasPreRoll: boolean }) | undefined;
  handleFrame(opus: Uint8Array, options: SpeechOptions): void;
}

export class Microphone {
  state: "closed" | "opening" | "open" = "closed";
  /** Why the latest attempt has failed; otherwise empty. */
  failure = "";
  /** Of the latest frame, in dBFS. */
  level = -Infinity;
  devices: MediaDeviceInfo[] = [];
  readonly #context: AudioContext;
  readonly #listener: MicrophoneListener;
  readonly #pendingOptions: SpeechOptions[] = []; // Of the frames in the encoder.
  #worklet?: Promise<AudioWorkletNode>;
  #source?: MediaStreamAudioSourceNode;
  #encoder?: AudioEncoder;
  #unsentFrames: CapturedFrame[] = [];
  #encodedFrameCount = 0;
  #attemptNumber = 0;

  constructor(context: AudioContext, listener: MicrophoneListener) {
    this.#context = context;
    this.#listener = listener;
    navigator.mediaDevices.addEventListener("devicechange", () => void this.listDevices());
  }

  /** An empty `deviceId`, or that of a missing device, selects the default one. */
  async open(deviceId: string): Promise<void> {
    this.close();
    const attemptNumber = this.#attemptNumber;
    this.state = "opening";
    this.failure = "";
    try {
      await this.listDevices();
      const isListed = deviceId !== "" && this.devices.some((device) => device.deviceId === deviceId);
      const worklet = await (this.#worklet ??= this.#createWorklet());
      const mediaStream = await navigator.mediaDevices.getUserMedia({
        audio: { deviceId: isListed ? { exact: deviceId } : deviceId || undefined, channelCount: 1, echoCancellation: true, noiseSuppression: true, autoGainControl: true },
      });
      if (attemptNumber !== this.#attemptNumber) return mediaStream.getTracks().forEach((track) => track.stop());
      this.#source = new MediaStreamAudioSourceNode(this.#context, { mediaStream });
      this.#source.connect(worklet);
      for (const track of mediaStream.getTracks()) track.onended = () => this.#recordFailure("it was disconnected");
      this.#encoder = new AudioEncoder({ output: (chunk) => this.#handleChunk(chunk), error: ({ message }) => this.#recordFailure(message) });
      this.#encoder.configure({ ...OPUS_FORMAT, bitrate: BITS_PER_SECOND, opus: { frameDuration: FRAME_DURATION * 1e6 } });
      this.state = "open";
      await this.listDevices(); // Their names need the permission.
    } catch (error) {
      const { name, message } = error as Error;
      if (attemptNumber === this.#attemptNumber) this.#recordFailure(name === "NotAllowedError" ? "access is blocked" : name === "NotFoundError" ? "none was found" : message);
    }
  }

  close(): void {
    ++this.#attemptNumber;
    this.#source?.disconnect();
    this.#source?.mediaStream.getTracks().forEach((track) => track.stop());
    if (this.#encoder?.state === "configured") this.#encoder.close();
    this.#source = this.#encoder = undefined;
    this.#pendingOptions.length = this.#unsentFrames.length = 0;
    this.state = "closed";
    this.level = -Infinity;
  }

  async listDevices(): Promise<void> {
    this.devices = (await navigator.mediaDevices.enumerateDevices()).filter(({ kind, deviceId }) => kind === "audioinput" && deviceId);
  }

  #recordFailure(cause: string): void {
    this.close();
    this.failure = cause;
  }

  async #createWorklet(): Promise<AudioWorkletNode> {
    const url = document.querySelector<HTMLMetaElement>("meta[name=voice-worklet]")?.content ?? "";
    await this.#context.audioWorklet.addModule(url).catch((error: unknown) => {
      this.#worklet = undefined; // The next attempt downloads it again.
      throw error;
    });
    const worklet = new AudioWorkletNode(this.#context, "voice-capture", { channelCount: 1, channelCountMode: "explicit" });
    worklet.port.onmessage = ({ data }: MessageEvent<CapturedFrame>) => this.#handleSamples(data);
    worklet.connect(this.#context.destination); // Its output is silent, but only a connected node is sure to run.
    return worklet;
  }

  #handleSamples(frame: CapturedFrame): void {
    if (this.#encoder?.state !== "configured") return;
    this.level = 10 * Math.log10(frame.samples.reduce((sum, sample) => sum + sample * sample, 0) / frame.samples.length);
    const speech = this.#listener.selectSpeech(this.level);
    if (!speech || this.#pendingOptions.length >= MAX_ENCODE_QUEUE_SIZE) {
      this.#unsentFrames = [...this.#unsentFrames, frame].slice(-PRE_ROLL_FRAME_COUNT);
      return;
    }
    const earlierFrames = this.#unsentFrames.splice(0);
    for (const { samples, sequence } of speech.hasPreRoll ? [...earlierFrames, frame] : [frame]) {
      const timestamp = this.#encodedFrameCount++ * FRAME_DURATION * 1e6;
      const audio = new AudioData({ ...OPUS_FORMAT, format: "f32-planar", numberOfFrames: samples.length, timestamp, data: samples });
      this.#pendingOptions.push({ ...speech, sequence });
      this.#encoder.encode(audio);
      audio.close();
    }
  }

  #handleChunk(chunk: EncodedAudioChunk): void {
    const options = this.#pendingOptions.shift();
    const opus = new Uint8Array(chunk.byteLength);
    chunk.copyTo(opus);
    if (options) this.#listener.handleFrame(opus, options);
  }
}
