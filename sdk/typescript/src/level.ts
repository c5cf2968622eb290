// The glTF models of a world, which gateways serve over HTTP.
import { QUANTA_PER_METER } from "./geometry.js";
import type * as proto from "./protocol.js";

const MAX_ATTEMPT_COUNT = 30;
const RETRY_DELAY_MS = 1000;
const SILENCE_TIMEOUT_MS = 10_000;

/** A `.glb` file in glTF's axes: the city's x, y and z are its x, -z and y. */
export interface Level {
  /** The SHA-256 hash of the file, in hexadecimal. */
  hash: string;
  byteCount: number;
  /** No position of the instance is below this z, which is at most 0. */
  floorHeight: number;
}

export function formatHash(hash?: Uint8Array): string {
  return Array.from(hash ?? [], (byte) => byte.toString(16).padStart(2, "0")).join("");
}

export function decodeLevel({ model, floorHeight }: proto.Level): Level {
  return {
    hash: formatHash(model?.hash),
    byteCount: Number(model?.byteCount ?? 0),
    floorHeight: floorHeight / QUANTA_PER_METER,
  };
}

/** Returns the URL at which a gateway serves `path`, such as "play/". */
export function formatDownloadUrl(gatewayAddress: string, path: string): string {
  const url = new URL(gatewayAddress.replace(/^ws/i, "http"));
  url.pathname = `${url.pathname.replace(/\/$/, "")}/${path}`;
  return url.href;
}

// A large file takes any time on a slow link, so only silence ends an attempt.
async function fetchBytes(url: string, signal?: AbortSignal): Promise<ArrayBuffer> {
  signal?.throwIfAborted();
  const controller = new AbortController();
  const forwardAbort = () => controller.abort(signal?.reason);
  signal?.addEventListener("abort", forwardAbort);
  let timer: ReturnType<typeof setTimeout> | undefined;
  const restartTimer = () => {
    clearTimeout(timer);
    timer = setTimeout(() => controller.abort(new Error(`${url} was silent for ${SILENCE_TIMEOUT_MS} ms`)), SILENCE_TIMEOUT_MS);
  };
  try {
    restartTimer();
    const response = await fetch(url, { signal: controller.signal });
    if (!response.ok) throw new Error(`${url} has the status ${response.status}`);
    const monitor = new TransformStream<Uint8Array, Uint8Array>({
      transform(chunk, stream) {
        restartTimer();
        stream.enqueue(chunk);
      },
    });
    return await new Response(response.body?.pipeThrough(monitor)).arrayBuffer();
  } finally {
    clearTimeout(timer);
    signal?.removeEventListener("abort", forwardAbort);
  }
}

/** Makes up to 30 attempts. It calls `getUrl` for each, because the client may have switched to another gateway. */
export async function downloadFile(getUrl: () => string, signal?: AbortSignal): Promise<ArrayBuffer> {
  for (let attemptCount = 1; ; attemptCount++) {
    const url = getUrl();
    try {
      return await fetchBytes(url, signal);
    } catch (error) {
      if (signal?.aborted || attemptCount === MAX_ATTEMPT_COUNT) throw error;
    }
    await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS * (1 + Math.random())));
  }
}
