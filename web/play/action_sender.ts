// Sends the player's actions, and shows those that have no result yet.
import { type ActionResult, SessionEndedError } from "@nimbara/client";
import { describeRefusal } from "./appearance.js";
import type { Availability } from "./availability.js";
import { createElement, setText, showPrompt, showToast, updateChildren } from "./dom.js";

// An action with the usual latency is not shown as pending.
const PENDING_DISPLAY_DELAY_MS = 250;

export interface PlayerAction {
  /** Such as "Buy Coffee". */
  label: string;
  /** Distinguishes different actions with the same label. */
  subject?: string | bigint;
  send: () => Promise<ActionResult>;
}

interface PendingAction {
  label: string;
  subject: string | bigint;
  sendTime: number;
}

export class ActionSender {
  readonly #availability: Availability;
  readonly #pendingActions = new Map<string, PendingAction>();

  constructor(availability: Availability) {
    this.#availability = availability;
  }

  hasPendingAction(subject: string | bigint): boolean {
    return [...this.#pendingActions.values()].some((action) => action.subject === subject);
  }

  /** Rejects, and does not call `send`, during an outage or while the same action is pending. */
  async sendAction({ label, subject = "", send }: PlayerAction): Promise<ActionResult> {
    this.#availability.requireResponsiveCity();
    const key = `${subject} ${label}`;
    if (this.#pendingActions.has(key)) throw new Error("Not sent: the same action has no result yet");
    this.#pendingActions.set(key, { label, subject, sendTime: performance.now() });
    try {
      return await send();
    } catch (error) {
      // The action may have been saved before the connection was lost.
      if (error instanceof SessionEndedError) {
        showPrompt(key, `No result before the session ended: ${label}. Check after the next login whether it has run.`, { Dismiss: () => undefined });
      }
      throw error;
    } finally {
      this.#pendingActions.delete(key);
      this.#updatePendingList(); // updateStatus is not called after the session has ended.
    }
  }

  /** Shows the cause if `action` is not sent or is refused, and otherwise `confirmation`. */
  runAction(action: PlayerAction, confirmation = ""): void {
    const showFailure = (cause: string) => showToast(`${action.label}: ${cause}`, "failure");
    this.sendAction(action).then(
      (result) => {
        if (!result.isOk) showFailure(describeRefusal(result));
        else if (confirmation) showToast(confirmation);
      },
      (error: Error) => showFailure(error.message),
    );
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
    const labels = [...this.#pendingActions.values()]
      .filter(({ sendTime }) => performance.now() - sendTime > PENDING_DISPLAY_DELAY_MS)
      .map(({ label }) => label);
    updateChildren("pending", JSON.stringify(labels), () =>
      labels.map((label) => createElement("li", "", `Pending: ${label}`)),
    );
  }
}
