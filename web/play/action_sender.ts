// Sends the player's actions, and shows those that have no result yet.
import { type ActionResult, SessionEndedError } from "@nimbara/client";
import type { PlayerAction } from "@nimbara/client/game";
import { h, render } from "preact";
import { describeRefusal } from "./appearance.js";
import type { Availability } from "./availability.js";
import { getElement, setText, showPrompt } from "./dom.js";

// An action with the usual latency is not shown as pending.
const PENDING_DISPLAY_DELAY_MS = 250;

/** An action was refused or not sent. Unlike other errors of a script, its message is for the player. */
export class ActionError extends Error {
  constructor(readonly label: string, cause: string) {
    super(cause);
  }
}

export class ActionSender {
  readonly #availability: Availability;
  readonly #pendingActions = new Map<string, { label: string; sendTime: number }>();

  constructor(availability: Availability) {
    this.#availability = availability;
  }

  /** Rejects with ActionError. It does not call `send` during an outage, or while the same action is pending. */
  async sendAction({ label, subject = "", refusalTexts, send }: PlayerAction): Promise<ActionResult> {
    const key = `${subject} ${label}`;
    if (!this.#availability.isResponsive) throw new ActionError(label, "Not sent: the city is not responding");
    if (this.#pendingActions.has(key)) throw new ActionError(label, "Not sent: the same action has no result yet");
    this.#pendingActions.set(key, { label, sendTime: performance.now() });
    try {
      const result = await send();
      if (result.isOk) return result;
      throw new ActionError(label, refusalTexts?.[result.code] ?? describeRefusal(result));
    } catch (error) {
      if (!(error instanceof SessionEndedError)) throw error;
      // The action may have been saved before the connection was lost.
      showPrompt(key, `No result before the session ended: ${label}. Check after the next login whether it has run.`, { Dismiss: () => undefined });
      throw new ActionError(label, error.message);
    } finally {
      this.#pendingActions.delete(key);
      this.#updatePendingList(); // updateStatus is not called after the session has ended.
    }
  }

  /** Updates the pending actions and the notice, which is `otherNotice` except in an outage. */
  updateStatus(otherNotice: string): void {
    this.#updatePendingList();
    const consequence =
      this.#pendingActions.size > 0
        ? "Pending actions will run if it is back before your session ends; no other is sent."
        : "No action is sent until it is back.";
    setText("notice", this.#availability.isInOutage ? `The city is not responding. ${consequence}` : otherNotice);
  }

  #updatePendingList(): void {
    const actions = [...this.#pendingActions.values()].filter(({ sendTime }) => performance.now() - sendTime > PENDING_DISPLAY_DELAY_MS);
    render(actions.map(({ label }) => h("li", null, `Pending: ${label}`)), getElement("pending"));
  }
}
