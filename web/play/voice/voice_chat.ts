// Connects the microphone and the playback with a voice server, and decides when the player transmits.
import { type Client, type ObjectId, type SpeechOptions, Voice, type VoiceMode } from "@nimbara/client";
import { Microphone } from "./microphone.js";
import { OPUS_FORMAT, Playback } from "./playback.js";
import { type PlayerSettings, VoiceSettings } from "./settings.js";

const UPDATE_INTERVAL_MS = 50;
const SPEAKING_DURATION_MS = 300; // After a speaker's latest frame.
const ACTIVATION_HANGOVER_FRAME_COUNT = 15;
const MAX_RECENT_SPEAKER_COUNT = 30;

export type TalkButton = "nearby" | "radio";

export function isVoiceSupported(): boolean {
  return "AudioDecoder" in window && "AudioEncoder" in window && "mediaDevices" in navigator;
}

export class VoiceChat {
  mode: VoiceMode = "talk";
  readonly voice: Voice;
  readonly microphone: Microphone;
  readonly settings = new VoiceSettings();
  readonly heldButtons = new Set<TalkButton>();
  /** In the order in which they were first heard. */
  readonly recentSpeakers = new Map<ObjectId, { frameTime: number; channel: string }>();
  readonly #client: Client;
  readonly #context = new AudioContext({ sampleRate: OPUS_FORMAT.sampleRate });
  #sendTime = -Infinity;
  #hangoverFrameCount = 0;

  constructor(client: Client, servers: string[], getViewHeading: () => number) {
    this.#client = client;
    this.voice = new Voice(client, { servers });
    this.#updateIgnoredPlayers();
    const playback = new Playback(client, this.#context, getViewHeading, (id) => {
      const player = this.settings.players.get(id);
      return player?.isMuted ? 0 : (player?.volume ?? 1);
    });
    this.voice.on("frame", (frame) => {
      this.#recordSpeaker(frame.speaker, frame.channel);
      playback.playFrame(frame);
    });
    this.microphone = new Microphone(this.#context, {
      selectSpeech: (level) => this.#selectSpeech(level),
      handleFrame: (opus, options) => {
        if (this.voice.sendFrame(opus, options)) this.#sendTime = performance.now();
      },
    });
    // A hidden page has no animation frames, but its player still listens.
    const timer = setInterval(() => playback.updateStreams(), UPDATE_INTERVAL_MS);
    // A browser starts no sound before the player's first input.
    const resumeContext = () => void this.#context.resume();
    for (const name of ["pointerup", "keydown"]) addEventListener(name, resumeContext);
    client.on("end", () => {
      clearInterval(timer);
      for (const name of ["pointerup", "keydown"]) removeEventListener(name, resumeContext);
      this.microphone.close();
      void this.#context.close();
    });
    if (this.settings.values.isVoiceActivated) this.openMicrophone();
  }

  get isSoundBlocked(): boolean {
    return this.#context.state === "suspended";
  }

  get radioChannels(): string[] {
    return this.voice.channels.filter((channel) => !channel.startsWith("call:"));
  }

  get radioChannel(): string | undefined {
    return this.radioChannels.find((channel) => channel === this.settings.values.radioChannel) ?? this.radioChannels[0];
  }

  isSpeaking(id: ObjectId): boolean {
    const frameTime = id === this.#client.self.id ? this.#sendTime : (this.recentSpeakers.get(id)?.frameTime ?? -Infinity);
    return performance.now() - frameTime < SPEAKING_DURATION_MS;
  }

  /** The first press asks for the microphone. */
  pressButton(button: TalkButton): void {
    if (!this.#client.isLoggedIn || (button === "radio" && !this.radioChannel)) return;
    this.heldButtons.add(button);
    this.voice.redialNow();
    if (this.microphone.state === "closed") this.openMicrophone();
  }

  openMicrophone(): void {
    void this.microphone.open(this.settings.values.deviceId);
  }

  changePlayer(id: ObjectId, settings: PlayerSettings): void {
    const wasMuted = this.settings.players.get(id)?.isMuted ?? false;
    this.settings.changePlayer(id, settings);
    if (wasMuted !== settings.isMuted) this.#updateIgnoredPlayers();
  }

  #updateIgnoredPlayers(): void {
    this.voice.setIgnored([...this.settings.players].filter(([, { isMuted }]) => isMuted).map(([id]) => id));
  }

  #recordSpeaker(id: ObjectId, channel: string): void {
    this.recentSpeakers.set(id, { frameTime: performance.now(), channel });
    if (this.recentSpeakers.size <= MAX_RECENT_SPEAKER_COUNT) return;
    const [oldest] = [...this.recentSpeakers].sort(([, first], [, second]) => first.frameTime - second.frameTime);
    if (oldest) this.recentSpeakers.delete(oldest[0]);
  }

  #selectSpeech(level: number): (SpeechOptions & { hasPreRoll: boolean }) | undefined {
    const { isVoiceActivated, threshold } = this.settings.values;
    this.#hangoverFrameCount = isVoiceActivated && level >= threshold ? ACTIVATION_HANGOVER_FRAME_COUNT : Math.max(0, this.#hangoverFrameCount - 1);
    if (this.voice.isMuted || (this.heldButtons.size === 0 && this.#hangoverFrameCount === 0)) return undefined;
    return { mode: this.mode, radioChannel: this.heldButtons.has("radio") ? this.radioChannel : "", hasPreRoll: this.heldButtons.size === 0 };
  }
}
