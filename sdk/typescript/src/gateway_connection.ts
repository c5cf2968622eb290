// One connection to a gateway: its messages, acknowledgements and liveness. Times are in ms.
import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import * as proto from "./protocol.js";
import { RedundantConnection } from "./redundant_connection.js";
import { closeSocket, type WebSocketConstructor, type WebSocketLike } from "./web_socket.js";

export type Request = NonNullable<MessageInitShape<typeof proto.ToGatewaySchema>["type"]>;

export interface SocketListener {
  handleConnect(connection: GatewayConnection): void;
  handleMessage(connection: GatewayConnection, data: unknown): void;
  handleDisconnect(connection: GatewayConnection, errorMessage?: string): void;
}

// A quarter of the bytes that a gateway leaves unacknowledged by default.
const MAX_UNACKNOWLEDGED_BYTE_COUNT = 16_384;
const MAX_REASSEMBLED_BYTE_COUNT = 256 * 2 ** 20;
const PEAK_DECAY_PER_MESSAGE = 31 / 32;

export class GatewayConnection {
  /** The time of the latest message, or of the dial. */
  receiveTime = performance.now();
  readonly dialTime = this.receiveTime;
  /** From the gateway's latest frame or heartbeat, as are the next four. */
  shard = 0;
  isSlow = false;
  isMoveAdvised = false;
  maxDelay = 0;
  logSilence = 0;
  /** The round trip of a standby's latest answer. */
  roundTrip = 0;
  /** The size of the largest recent message. */
  peakByteCount = 0;
  /** The dialled address, until the gateway names the one that it advertises. */
  advertisedAddress: string;
  /** Whether the connection has carried a welcome since it became the active one. */
  hasWelcome = false;
  /** In the latest frame: another gateway could not show some of its objects. */
  isViewStalled = false;
  isConnected = false;

  readonly #socket: WebSocketLike;
  #redundant?: RedundantConnection;
  #isClosed = false;
  #sendTime = this.receiveTime;
  #unacknowledgedTime = 0; // The time of the first message that is not acknowledged.
  #pingTime?: number; // The time of the first ping since the latest heartbeat.
  #pendingDeactivationCount = 0;
  #originalByteCount = 0;
  #receivedByteCount = 0; // With the copies that came before their originals.
  #acknowledgedByteCount = 0;
  #fragments: Uint8Array[] = [];
  #fragmentByteCount = 0;

  constructor(
    readonly address: string,
    private readonly Socket: WebSocketConstructor,
    private readonly listener: SocketListener,
  ) {
    this.advertisedAddress = address;
    this.#socket = new Socket(address);
    this.#socket.binaryType = "arraybuffer";
    this.#socket.addEventListener("open", () => {
      this.isConnected = true;
      if (!this.#isClosed) listener.handleConnect(this);
    });
    this.#socket.addEventListener("message", ({ data }) => {
      const byteOffset = this.#originalByteCount;
      if (typeof data !== "string") this.#originalByteCount += (data as ArrayBuffer).byteLength;
      this.#deliverMessage(data, byteOffset);
    });
    const reportDisconnect = (errorMessage?: string) => {
      if (!this.#isClosed) listener.handleDisconnect(this, errorMessage);
    };
    this.#socket.addEventListener("close", () => reportDisconnect());
    this.#socket.addEventListener("error", (event) =>
      reportDisconnect(event && "message" in event ? String(event.message) : undefined),
    );
  }

  /** True once the gateway has answered the hello. */
  get isAuthenticated(): boolean {
    return this.#receivedByteCount > 0;
  }

  /** True between the first and the last fragment of a message. */
  get isReassembling(): boolean {
    return this.#fragments.length > 0;
  }

  /** When the gateway last had an answer from the log, as far as the client knows. */
  get progressTime(): number {
    return this.receiveTime - this.logSilence;
  }

  /** Whether a standby has yet to answer a ping. */
  get isPingPending(): boolean {
    return this.#pingTime !== undefined;
  }

  /** Returns when the next ping is due, if no other message is sent. */
  getPingTime(interval: number): number {
    if (!this.isConnected) return Infinity;
    const unacknowledgedByteCount = this.#receivedByteCount - this.#acknowledgedByteCount;
    return (
      this.#sendTime + (unacknowledgedByteCount < MAX_UNACKNOWLEDGED_BYTE_COUNT ? interval : 0)
    );
  }

  /** Counts silence from now on. */
  restartTimeout(): void {
    this.receiveTime = performance.now();
    this.logSilence = 0;
  }

  /** Drops the request unless the connection is established. */
  sendRequest(type: Request): void {
    if (!this.isConnected || this.#isClosed) return;
    this.#sendTime = performance.now();
    const acknowledgementDelayMs =
      this.#acknowledgedByteCount < this.#receivedByteCount
        ? Math.floor(this.#sendTime - this.#unacknowledgedTime)
        : undefined;
    this.#acknowledgedByteCount = this.#receivedByteCount;
    const receivedByteCount = BigInt(this.#receivedByteCount);
    const message = create(proto.ToGatewaySchema, { receivedByteCount, acknowledgementDelayMs, type });
    const bytes = toBinary(proto.ToGatewaySchema, message);
    this.#socket.send(bytes);
    if (type.case === "move" || type.case === "action") this.#redundant?.sendCopy(bytes);
  }

  /** It lasts until this connection ends or becomes a standby. */
  openRedundantConnection(hello: Request): void {
    this.#redundant?.close();
    this.#redundant = new RedundantConnection(
      new this.Socket(this.address),
      toBinary(proto.ToGatewaySchema, create(proto.ToGatewaySchema, { type: hello })),
      (data, byteOffset) => this.#deliverMessage(data, byteOffset),
    );
  }

  /** With `paddingByteCount`, an active connection gets an answer too. */
  sendPing(shard: number, paddingByteCount?: number): void {
    if (this.isConnected) this.#pingTime ??= performance.now();
    this.sendRequest({ case: "ping", value: { shard, paddingByteCount } });
  }

  /** Makes the connection a standby. The frames that are in transit are discarded. */
  sendDeactivation(): void {
    this.#redundant?.close();
    this.hasWelcome = this.isSlow = this.isMoveAdvised = false;
    this.#pingTime = undefined;
    if (!this.isConnected) return;
    ++this.#pendingDeactivationCount;
    this.sendRequest({ case: "deactivate", value: {} });
  }

  /** No event follows. */
  close(): void {
    this.#isClosed = true;
    this.#redundant?.close();
    closeSocket(this.#socket);
  }

  /** Returns undefined for a fragment or a discarded frame. Throws if `data` is malformed. */
  readMessage(data: unknown): proto.FromGateway["type"] | undefined {
    if (typeof data === "string") throw new Error("expected a binary message, received text");
    const bytes = new Uint8Array(data as ArrayBuffer);
    this.receiveTime = performance.now();
    if (this.#receivedByteCount === this.#acknowledgedByteCount)
      this.#unacknowledgedTime = this.receiveTime;
    this.#receivedByteCount += bytes.length;
    this.peakByteCount = Math.max(bytes.length, Math.floor(this.peakByteCount * PEAK_DECAY_PER_MESSAGE));
    let message = fromBinary(proto.FromGatewaySchema, bytes).type;
    if (message.case === "fragment") {
      this.#appendFragment(message.value.part);
      if (!message.value.isLast) return undefined;
      message = fromBinary(proto.FromGatewaySchema, this.#takeFragments()).type;
    }
    if (this.#pendingDeactivationCount > 0 && message.case !== "close") {
      if (message.case === "deactivated") --this.#pendingDeactivationCount;
      return undefined;
    }
    if (message.case === "frame" || message.case === "heartbeat") {
      this.shard = message.value.shard;
      this.isSlow = message.value.isSlow;
      this.isMoveAdvised = message.value.isMoveAdvised;
      this.maxDelay = message.value.maxDelayMs;
      this.logSilence = message.value.logSilenceMs;
    }
    if (message.case === "heartbeat") {
      this.roundTrip = this.receiveTime - (this.#pingTime ?? this.#sendTime);
      this.#pingTime = undefined;
    }
    if (message.case === "frame" && message.value.welcome) this.hasWelcome = true;
    if (message.case === "frame") this.isViewStalled = message.value.isViewStalled;
    return message;
  }

  // Reads only the first of a message and its copy.
  #deliverMessage(data: unknown, byteOffset: number): void {
    if (this.#isClosed || byteOffset !== this.#receivedByteCount) return;
    this.listener.handleMessage(this, data);
  }

  #appendFragment(part: Uint8Array): void {
    this.#fragments.push(part);
    this.#fragmentByteCount += part.length;
    if (this.#fragmentByteCount > MAX_REASSEMBLED_BYTE_COUNT) {
      throw new Error(`a fragmented message exceeds ${MAX_REASSEMBLED_BYTE_COUNT} bytes`);
    }
  }

  #takeFragments(): Uint8Array {
    const bytes = new Uint8Array(this.#fragmentByteCount);
    let offset = 0;
    for (const part of this.#fragments.splice(0)) {
      bytes.set(part, offset);
      offset += part.length;
    }
    this.#fragmentByteCount = 0;
    return bytes;
  }
}
