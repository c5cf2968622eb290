// Notices an outage, and keeps the player from queueing actions that would all apply after it.
import type { ActionResult, Client } from "@nimbara/client";
import { describeRefusal } from "./appearance.js";
import { setText, showToast } from "./dom.js";

const PROBE_INTERVAL_MS = 250;
const OUTAGE_THRESHOLD_MS = 1500;

export class Availability {
  readonly #client: Client;
  #probeStartTime = Infinity; // Of the probe that has no answer.
  #hasPendingAction = false;

  constructor(client: Client) {
    this.#client = client;
    void this.#sendProbes();
  }

  get isInOutage(): boolean {
    return performance.now() - this.#probeStartTime > OUTAGE_THRESHOLD_MS;
  }

  updateNotice(): void {
    const consequence = this.#hasPendingAction
      ? "Your last action will apply when it is back; no other is sent."
      : "No action is sent until it is back.";
    setText("notice", this.isInOutage ? `The city is not responding. ${consequence}` : "");
  }

  /** Throws during an outage, or if `waitMs`, the caller's own wait for the city, amounts to one. */
  requireResponsiveCity(waitMs = 0): void {
    if (this.isInOutage || !this.#client.activeGateway || waitMs > OUTAGE_THRESHOLD_MS) {
      throw new Error("Not sent: the city is not responding");
    }
  }

  /** Rejects, and does not call `send`, during an outage or while another action has no result. */
  async sendAction(send: () => Promise<ActionResult>): Promise<ActionResult> {
    this.requireResponsiveCity();
    if (this.#hasPendingAction) throw new Error("Not sent: your last action has no result yet");
    this.#hasPendingAction = true;
    try {
      return await send();
    } finally {
      this.#hasPendingAction = false;
    }
  }

  /** Shows the cause if the action is not sent or is refused, and otherwise `confirmation`. */
  runAction(send: () => Promise<ActionResult>, confirmation = ""): void {
    this.sendAction(send).then(
      (result) => {
        if (!result.isOk) showToast(describeRefusal(result), "failure");
        else if (confirmation) showToast(confirmation);
      },
      (error: Error) => showToast(error.message, "failure"),
    );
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
