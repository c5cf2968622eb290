// Decodes the frames of each speaker, and plays them from the speaker's direction or through a radio's filter.
import { type Client, getDistance, type ObjectId, type VoiceFrame } from "@nimbara/client";
import { FRAME_DURATION, JitterBuffer } from "./jitter_buffer.js";

export const OPUS_FORMAT = { codec: "opus", sampleRate: 48_000, numberOfChannels: 1 };
const IDLE_TIMEOUT_MS = 10_000;
const MAX_IDLE_STREAM_COUNT = 16; // In a crowd, the speakers change often.
const SMOOTHING_TIME_S = 0.03;
const MAX_DECODE_QUEUE_SIZE = 50;

class Stream {
  frameTime = performance.now();
  readonly #context: AudioContext;
  readonly #buffer = new JitterBuffer();
  readonly #pendingFrames: VoiceFrame[] = []; // In the decoder.
  readonly #volume: GainNode;
  readonly #attenuation: GainNode;
  readonly #panner: PannerNode;
  readonly #radioFilter: BiquadFilterNode;
  #decoder?: AudioDecoder;
  #range = 0;
  #isPositioned = false;

  constructor(context: AudioContext, output: AudioNode) {
    this.#context = context;
    this.#volume = new GainNode(context);
    this.#attenuation = new GainNode(context);
    this.#panner = new PannerNode(context, { panningModel: "HRTF", rolloffFactor: 0 });
    this.#radioFilter = new BiquadFilterNode(context, { type: "bandpass", frequency: 1200, Q: 0.45 });
    this.#attenuation.connect(this.#panner).connect(this.#volume).connect(output);
    this.#radioFilter.connect(this.#volume);
  }

  addFrame(frame: VoiceFrame): void {
    this.frameTime = performance.now();
    this.#range = frame.range || this.#range;
    // Invalid Opus closes a decoder.
    if (this.#decoder?.state !== "configured") {
      this.#pendingFrames.length = 0;
      this.#decoder = new AudioDecoder({ output: (audio) => this.#playAudio(audio), error: () => undefined });
      this.#decoder.configure(OPUS_FORMAT);
    }
    if (this.#pendingFrames.length >= MAX_DECODE_QUEUE_SIZE) return this.#decoder.close();
    this.#pendingFrames.push(frame);
    this.#decoder.decode(new EncodedAudioChunk({ type: "key", timestamp: frame.sequence * FRAME_DURATION * 1e6, data: frame.opus }));
  }

  /** `offset` is the speaker's position relative to the camera's heading, or undefined if it is not in view. */
  updateSource(offset: { right: number; forward: number; up: number; distance: number } | undefined, volume: number): void {
    const { right, forward, up, distance } = offset ?? { right: 0, forward: 1, up: 0, distance: this.#range / 2 };
    const values = [
      [this.#volume.gain, volume],
      [this.#attenuation.gain, distance < this.#range ? (1 - distance / this.#range) ** 1.5 : 0],
      [this.#panner.positionX, right],
      [this.#panner.positionY, up],
      [this.#panner.positionZ, -forward],
    ] as const;
    for (const [parameter, value] of values) {
      if (this.#isPositioned) parameter.setTargetAtTime(value, this.#context.currentTime, SMOOTHING_TIME_S);
      else parameter.value = value;
    }
    this.#isPositioned = true;
  }

  close(): void {
    if (this.#decoder?.state === "configured") this.#decoder.close();
    this.#volume.disconnect();
  }

  #playAudio(audio: AudioData): void {
    const frame = this.#pendingFrames.shift();
    const { sampleRate, currentTime } = this.#context;
    const startTime = frame && this.#buffer.scheduleFrame(frame.sequence, currentTime);
    if (frame && startTime !== undefined) {
      // A modified client may send longer frames.
      const frameCount = Math.min(audio.numberOfFrames, FRAME_DURATION * sampleRate);
      const buffer = new AudioBuffer({ length: frameCount, sampleRate });
      audio.copyTo(buffer.getChannelData(0), { planeIndex: 0, format: "f32-planar", frameCount });
      const source = new AudioBufferSourceNode(this.#context, { buffer });
      source.connect(frame.channel ? this.#radioFilter : this.#attenuation);
      source.start(Math.round(startTime * sampleRate) / sampleRate);
    }
    audio.close();
  }
}

export class Playback {
  readonly #client: Client;
  readonly #context: AudioContext;
  readonly #getViewHeading: () => number;
  readonly #getVolume: (speaker: ObjectId) => number;
  readonly #limiter: DynamicsCompressorNode;
  readonly #streams = new Map<ObjectId, Stream>();

  constructor(client: Client, context: AudioContext, getViewHeading: () => number, getVolume: (speaker: ObjectId) => number) {
    this.#client = client;
    this.#context = context;
    this.#getViewHeading = getViewHeading;
    this.#getVolume = getVolume;
    this.#limiter = new DynamicsCompressorNode(context, { threshold: -6, knee: 6, ratio: 20 });
    this.#limiter.connect(context.destination);
  }

  playFrame(frame: VoiceFrame): void {
    if (this.#context.state !== "running") return; // It would play late.
    const existing = this.#streams.get(frame.speaker);
    const stream = existing ?? new Stream(this.#context, this.#limiter);
    this.#streams.set(frame.speaker, stream);
    const hasPaused = performance.now() - stream.frameTime > 5 * FRAME_DURATION * 1000;
    stream.addFrame(frame);
    if (!existing || hasPaused) this.#updateStream(frame.speaker, stream);
  }

  /** Follows the speakers, the camera and the volumes. */
  updateStreams(): void {
    const now = performance.now();
    const idleStreams: [ObjectId, Stream][] = [];
    for (const [speaker, stream] of this.#streams) {
      if (now - stream.frameTime < 1000) this.#updateStream(speaker, stream);
      else idleStreams.push([speaker, stream]);
    }
    idleStreams.sort(([, first], [, second]) => second.frameTime - first.frameTime).forEach(([speaker, stream], index) => {
      if (index < MAX_IDLE_STREAM_COUNT && now - stream.frameTime < IDLE_TIMEOUT_MS) return;
      stream.close();
      this.#streams.delete(speaker);
    });
  }

  #updateStream(speaker: ObjectId, stream: Stream): void {
    const client = this.#client;
    const object = client.objects.get(speaker);
    if (!object) return stream.updateSource(undefined, this.#getVolume(speaker));
    const [pose, own, heading] = [client.getPose(object), client.getPose(client.self), this.#getViewHeading()];
    const [east, north] = [pose.x - own.x, pose.y - own.y];
    const right = east * Math.sin(heading) - north * Math.cos(heading);
    const forward = east * Math.cos(heading) + north * Math.sin(heading);
    stream.updateSource({ right, forward, up: pose.z - own.z, distance: getDistance(pose, own) }, this.#getVolume(speaker));
  }
}
