/** The part of the standard WebSocket interface that the client uses. */
export interface WebSocketLike {
  binaryType: string;
  /** In the package `ws`, but not in browsers, the `message` of an error event names its cause. */
  addEventListener(type: "open" | "close" | "error", listener: (event?: object) => void): void;
  addEventListener(type: "message", listener: (event: { data: unknown }) => void): void;
  send(data: Uint8Array): void;
  close(): void;
  /** Only in the package `ws`: closes without waiting for the peer. */
  terminate?(): void;
}

export type WebSocketConstructor = new (address: string) => WebSocketLike;

export function closeSocket(socket: WebSocketLike): void {
  if (socket.terminate) socket.terminate();
  else socket.close();
}
