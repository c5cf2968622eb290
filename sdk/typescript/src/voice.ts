// A player's connection to the city's voice servers. docs/guides/voice.md is the manual.
import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { DefaultWebSocket } from "#web_socket";
import type { Client } from "./client.js";
import { Emitter } from "./emitter.js";
import * as proto from "./protocol.js";
import type { ObjectId } from "./values.js";
import { closeSocket, type WebSocketConstructor, type WebSocketLike } from "./web_socket.js";

const VOICE_FRAME_MS = 20;
const PROTOCOL_VERSION = 1;
const MAX_OPUS_BYTE_COUNT = 400;
const MAX_CHANNEL_BYTE_COUNT = 128;
const MAX_IGNORED_COUNT = 256;
const ACKNOWLEDGEMENT_INTERVAL = 10; // In messages.
const MIN_SILENCE_MS = 100; // A shorter interval between two frames is the caller's jitter.
// Timeouts count checks, so that a stall of this thread is not taken for one of the server.
const CHECK_INTERVAL_MS = 100;
const SILENCE_CHECK_COUNT = 6; // A server sends at least every 200 ms.
const ADMISSION_CHECK_COUNT = 40;
// A browser delays all of a page's WebSockets after a dozen failed dials, so those to gateways too.
const FIRST_REDIAL_DELAY_MS = 500;
const REDIAL_DELAY_FACTOR = 3;
const MAX_REDIAL_DELAY_MS = 60_000;
const STABLE_MESSAGE_COUNT = 10; // A connection that ends before this many has failed.

const MODES = { whisper: proto.VoiceMode.WHISPER, talk: proto.VoiceMode.TALK, shout: proto.VoiceMode.SHOUT } as const;

export type VoiceMode = keyof typeof MODES;

export interface VoiceOptions {
  /** One or more voice servers. The client learns of the others from them. */
  servers: readonly string[];
  WebSocket?: WebSocketConstructor;
}

export interface SpeechOptions {
  /** "talk" by default. */
  mode?: VoiceMode;
  /** One of `channels`, whose members also get the frame. Calls get every frame. */
  radioChannel?: string;
  /** The capture time divided by 20 ms. By default it follows from the times of the calls. */
  sequence?: number;
}

export interface VoiceFrame {
  speaker: ObjectId;
  /** Rises by 1 for each 20 ms, also during silence, and wraps around at 2^32. */
  sequence: number;
  opus: Uint8Array;
  /** The radio channel or the call; empty for a speaker who is heard directly. */
  channel: string;
  /** How far the speaker's voice carries, in meters; 0 with a channel. */
  range: number;
}

export interface VoiceEvents {
  frame: [frame: VoiceFrame];
  /** `server`, `failure`, `isMuted` or `channels` may have changed. */
  state: [];
}

interface Connection {
  address: string;
  socket: WebSocketLike;
  hasOpened: boolean;
  messageCount: number;
  silentCheckCount: number;
}

/** Stays connected, through any voice server, until `close` or the end of the client's session. */
export class Voice extends Emitter<VoiceEvents> {
  readonly #client: Client;
  readonly #options: VoiceOptions;
  readonly #timer: ReturnType<typeof setInterval>;
  readonly #unsubscribe: () => void;
  readonly #failedAddresses = new Set<string>(); // In the present pass over all addresses.
  #state = create(proto.FromVoice_StateSchema);
  #connection?: Connection;
  #failure = "";
  #lastFailedAddress = "";
  #redialDelay = FIRST_REDIAL_DELAY_MS;
  #dialTime = 0;
  #ignoredIds: ObjectId[] = [];
  #lastFrame = { sequence: 0, time: performance.now() };

  /** `client` must be logged in. */
  constructor(client: Client, options: VoiceOptions) {
    super();
    if (options.servers.length === 0) throw new RangeError("`servers` is empty; expected at least one address");
    if (!client.isLoggedIn) throw new Error("the client is not logged in; await client.ready first");
    this.#client = client;
    this.#options = options;
    this.#unsubscribe = client.on("end", () => this.close());
    this.#timer = setInterval(() => this.#checkConnection(), CHECK_INTERVAL_MS);
    this.#dialServer();
  }

  /** The voice server that has admitted this player, if any. */
  get server(): string | undefined {
    return this.#connection?.messageCount ? this.#connection.address : undefined;
  }

  /** Why the latest connection has ended; empty while `server` is defined, and at first. */
  get failure(): string {
    return this.#failure;
  }

  /** Whether a script or staff have muted this player. */
  get isMuted(): boolean {
    return this.#state.isMuted;
  }

  /** The character's radio channels and calls, in ascending order. */
  get channels(): readonly string[] {
    return this.#state.channels;
  }

  /** Sends 20 ms of mono Opus. Returns false if the frame is dropped because no server is connected. */
  sendFrame(opus: Uint8Array, { mode = "talk", radioChannel = "", sequence }: SpeechOptions = {}): boolean {
    if (opus.length === 0 || opus.length > MAX_OPUS_BYTE_COUNT) throw new RangeError(`opus has ${opus.length} bytes; expected 1 to ${MAX_OPUS_BYTE_COUNT}`);
    if (!Object.hasOwn(MODES, mode)) throw new RangeError(`mode is "${mode}"; expected one of: ${Object.keys(MODES).join(", ")}`);
    if (radioChannel && new TextEncoder().encode(radioChannel).length > MAX_CHANNEL_BYTE_COUNT) {
      throw new RangeError(`radioChannel has more than ${MAX_CHANNEL_BYTE_COUNT} bytes`);
    }
    const time = performance.now();
    const interval = time - this.#lastFrame.time;
    sequence ??= this.#lastFrame.sequence + (interval < MIN_SILENCE_MS ? 1 : Math.round(interval / VOICE_FRAME_MS));
    this.#lastFrame = { sequence: sequence >>> 0, time };
    if (!this.server) return false;
    this.#sendMessage({ case: "speech", value: { sequence: this.#lastFrame.sequence, opus, mode: MODES[mode], radioChannel } });
    return true;
  }

  /** Replaces the characters that this player does not hear. They then displace no other speaker. */
  setIgnored(characters: Iterable<ObjectId>): void {
    const ids = [...characters];
    if (ids.length > MAX_IGNORED_COUNT) throw new RangeError(`characters has ${ids.length} elements; the limit is ${MAX_IGNORED_COUNT}`);
    this.#ignoredIds = ids;
    if (this.#connection?.hasOpened) this.#sendIgnoreList();
  }

  /** Dials now instead of after the backoff, which grows to a minute. Call it when the player tries to talk. */
  redialNow(): void {
    if (this.#dialTime !== Infinity) this.#dialTime = 0;
  }

  close(): void {
    clearInterval(this.#timer);
    this.#unsubscribe();
    this.#dialTime = Infinity;
    if (this.#connection) this.#dropConnection("voice is closed");
  }

  #listUntriedAddresses(): string[] {
    return [...new Set([...this.#state.serverAddresses, ...this.#options.servers])].filter((address) => !this.#failedAddresses.has(address));
  }

  // A random choice spreads the players evenly, also those of one crowd.
  #dialServer(): void {
    if (this.#listUntriedAddresses().length === 0) this.#failedAddresses.clear();
    const untried = this.#listUntriedAddresses();
    const addresses = untried.length > 1 ? untried.filter((address) => address !== this.#lastFailedAddress) : untried;
    const address = addresses[Math.floor(Math.random() * addresses.length)] ?? "";
    let socket: WebSocketLike;
    try {
      socket = new (this.#options.WebSocket ?? DefaultWebSocket)(address);
    } catch (error) {
      return this.#recordFailure(address, (error as Error).message, false);
    }
    const connection = (this.#connection = { address, socket, hasOpened: false as boolean, messageCount: 0, silentCheckCount: 0 });
    const isCurrent = () => this.#connection === connection;
    socket.binaryType = "arraybuffer";
    socket.addEventListener("open", () => isCurrent() && this.#sendHello(connection));
    socket.addEventListener("message", ({ data }) => isCurrent() && this.#handleMessage(connection, data as ArrayBuffer));
    socket.addEventListener("error", (event) => isCurrent() && this.#dropConnection((event as { message?: string }).message ?? "the connection failed"));
    socket.addEventListener("close", () => isCurrent() && this.#dropConnection("the connection was closed"));
  }

  #sendHello(connection: Connection): void {
    connection.hasOpened = true;
    const { self, loginNonce } = this.#client;
    this.#sendMessage({ case: "hello", value: { protocolVersion: PROTOCOL_VERSION, character: self.id, loginNonce } });
    if (this.#ignoredIds.length > 0) this.#sendIgnoreList();
  }

  #sendIgnoreList(): void {
    this.#sendMessage({ case: "ignoreList", value: { characters: this.#ignoredIds } });
  }

  #sendMessage(type?: MessageInitShape<typeof proto.ToVoiceSchema>["type"]): void {
    const receivedMessageCount = (this.#connection?.messageCount ?? 0) >>> 0;
    const message = create(proto.ToVoiceSchema, { sendTimeMs: performance.now() >>> 0, receivedMessageCount, type });
    this.#connection?.socket.send(toBinary(proto.ToVoiceSchema, message));
  }

  #handleMessage(connection: Connection, data: ArrayBuffer): void {
    let message: proto.FromVoice;
    try {
      message = fromBinary(proto.FromVoiceSchema, new Uint8Array(data));
    } catch (error) {
      return this.#dropConnection(`the server's message is malformed: ${(error as Error).message}`);
    }
    if (message.close) {
      if (message.close.isFinal) this.#dialTime = Infinity;
      return this.#dropConnection(message.close.reason);
    }
    connection.silentCheckCount = 0;
    if (++connection.messageCount % ACKNOWLEDGEMENT_INTERVAL === 0) this.#sendMessage();
    if (connection.messageCount === STABLE_MESSAGE_COUNT) {
      this.#failedAddresses.clear();
      this.#redialDelay = FIRST_REDIAL_DELAY_MS;
    }
    if (message.state) {
      this.#state = message.state;
      this.#failure = "";
      this.emit("state");
    }
    for (const { speaker, sequence, opus, path } of message.frames) {
      this.emit("frame", { speaker, sequence, opus, channel: path.case === "channel" ? path.value : "", range: path.case === "rangeMm" ? path.value / 1000 : 0 });
    }
  }

  #checkConnection(): void {
    const connection = this.#connection;
    if (!connection) {
      if (performance.now() >= this.#dialTime) this.#dialServer();
    } else if (++connection.silentCheckCount > (connection.messageCount > 0 ? SILENCE_CHECK_COUNT : ADMISSION_CHECK_COUNT)) {
      this.#dropConnection("the server is silent");
    }
  }

  #dropConnection(cause: string): void {
    if (!this.#connection) return;
    const { address, socket, hasOpened } = this.#connection;
    this.#connection = undefined;
    closeSocket(socket);
    this.#recordFailure(address, cause, hasOpened);
  }

  // Every address is tried at once, and only the next pass waits.
  #recordFailure(address: string, cause: string, hasOpened: boolean): void {
    this.#failure = `${address}: ${cause}`;
    this.#failedAddresses.add(address);
    this.#lastFailedAddress = address;
    if (this.#dialTime !== Infinity && this.#listUntriedAddresses().length > 0) {
      this.#dialServer();
    } else if (this.#dialTime !== Infinity) {
      // A server that answers is no failed dial for the browser, and may soon reach the log again.
      this.#dialTime = performance.now() + (hasOpened ? FIRST_REDIAL_DELAY_MS : this.#redialDelay);
      if (!hasOpened) this.#redialDelay = Math.min(MAX_REDIAL_DELAY_MS, this.#redialDelay * REDIAL_DELAY_FACTOR);
    }
    this.emit("state");
  }
}
