// A second connection to the active gateway, which carries the same inputs and messages.
import { fromBinary } from "@bufbuild/protobuf";
import * as proto from "./protocol.js";
import { closeSocket, type WebSocketLike } from "./web_socket.js";

export class RedundantConnection {
  readonly #socket: WebSocketLike;
  #isClosed = false;
  #byteOffset?: number; // The offset of the next message, among the active connection's bytes.

  /** `hello` has the gateway's redundancy key. */
  constructor(
    socket: WebSocketLike,
    hello: Uint8Array,
    handleCopy: (data: ArrayBuffer, byteOffset: number) => void,
  ) {
    this.#socket = socket;
    socket.binaryType = "arraybuffer";
    socket.addEventListener("open", () => socket.send(hello));
    socket.addEventListener("message", ({ data }) => {
      if (this.#isClosed || typeof data === "string") return this.close();
      const buffer = data as ArrayBuffer;
      const byteOffset = this.#byteOffset;
      if (byteOffset === undefined) return this.#readStart(buffer);
      this.#byteOffset = byteOffset + buffer.byteLength;
      handleCopy(buffer, byteOffset);
    });
    for (const type of ["close", "error"] as const) {
      socket.addEventListener(type, () => this.close());
    }
  }

  /** Drops `bytes` unless the gateway has accepted the connection. */
  sendCopy(bytes: Uint8Array): void {
    if (!this.#isClosed && this.#byteOffset !== undefined) this.#socket.send(bytes);
  }

  close(): void {
    if (this.#isClosed) return;
    this.#isClosed = true;
    closeSocket(this.#socket);
  }

  #readStart(buffer: ArrayBuffer): void {
    try {
      const { type } = fromBinary(proto.FromGatewaySchema, new Uint8Array(buffer));
      if (type.case === "redundancyStart") this.#byteOffset = Number(type.value.byteOffset);
      else this.close();
    } catch {
      this.close();
    }
  }
}
