// Detects an outage, during which the page sends no action: all of them would apply after it.
import type { Client } from "@nimbara/client";

const PROBE_INTERVAL_MS = 250;
const OUTAGE_THRESHOLD_MS = 1500;
const MIN_REFUSAL_DISPLAY_MS = 3000;

export class OutageError extends Error {}

export class Availability {
  readonly #client: Client;
  #probeStartTime = Infinity; // The start of the probe that has no answer.

  constructor(client: Client) {
    this.#client = client;
    void this.#sendProbes();
  }

  get isInOutage(): boolean {
    return performance.now() - this.#probeStartTime > OUTAGE_THRESHOLD_MS;
  }

  get isResponsive(): boolean {
    return !this.isInOutage && this.#client.activeGateway !== undefined;
  }

  /** Throws during an outage, or if `waitMs`, the caller's own wait for the city, amounts to one. */
  requireResponsiveCity(waitMs = 0): void {
    if (!this.isResponsive || waitMs > OUTAGE_THRESHOLD_MS) {
      throw new OutageError("Not sent: the city is not responding");
    }
  }

  /** Resolves once the city has answered, but not before a refusal has been readable. */
  async waitForResponse(): Promise<void> {
    await new Promise((resolve) => setTimeout(resolve, MIN_REFUSAL_DISPLAY_MS));
    await this.#client.confirmMove().catch(() => undefined); // The session has ended.
  }

  async #sendProbes(): Promise<void> {
    while (this.#client.isLoggedIn) {
      this.#probeStartTime = performance.now();
      await this.#client.confirmMove().catch(() => undefined); // The session has ended.
      this.#probeStartTime = Infinity;
      await new Promise((resolve) => setTimeout(resolve, PROBE_INTERVAL_MS));
    }
  }
}
