// The trade offers that the player has received.
import { type Client, type Integer, type OfferedItem, type TradeOffer } from "@nimbara/client";
import type { ActionSender } from "./action_sender.js";
import { describeFields, formatCash, getName } from "./appearance.js";
import { createButton, createElement, getElement, showToast, updateChildren } from "./dom.js";
import { findHoveredIndex } from "./pointer_anchor.js";
import { assignSlots, type Slot } from "./row_slots.js";

// A click or a key that was meant for a vanished offer must not accept the next one.
const ACCEPTANCE_DELAY_MS = 1000;
// An offer is hidden before its decline is saved, and if it can no longer be accepted.
const DECLINED_STORAGE_KEY = "declined-offers";

function getKey({ offerer, sequence }: TradeOffer): string {
  return `${offerer}:${sequence}`;
}

function describeUnits(name: string, quantity: number): string {
  return quantity > 1 ? `${quantity} × ${name}` : name;
}

function describeItem(item: OfferedItem): string {
  const details = [
    describeFields(item),
    item.balance && formatCash(item.balance),
    ...item.contents.map(describeItem),
  ].filter(Boolean);
  const units = describeUnits(getName(item), item.quantity);
  return details.length > 0 ? `${units} (${details.join(", ")})` : units;
}

function describeSide(item: string | undefined, cash: Integer): string {
  return [item, cash && formatCash(cash)].filter(Boolean).join(" and ") || "nothing";
}

export class Offers {
  readonly #client: Client;
  readonly #actionSender: ActionSender;
  #offers: readonly TradeOffer[] = []; // Not declined; oldest first.
  #slots: readonly Slot<TradeOffer>[] = [];
  #declinedKeys = new Set(sessionStorage.getItem(DECLINED_STORAGE_KEY)?.split(","));
  #acceptanceTime = 0;

  constructor(client: Client, actionSender: ActionSender) {
    this.#client = client;
    this.#actionSender = actionSender;
  }

  /** The offer that the key Y accepts. */
  findFirstOffer(): TradeOffer | undefined {
    return performance.now() >= this.#acceptanceTime ? this.#offers[0] : undefined;
  }

  describeOffer(offer: TradeOffer): string {
    const { offered, offeredItem, requested } = offer;
    const ownItem = this.#client.privateState.inventory.find(({ id }) => id === requested.item);
    const requestedItem = requested.item
      ? describeUnits(ownItem ? getName(ownItem) : "an item that you lack", requested.quantity)
      : undefined;
    const goods = describeSide(offeredItem && describeItem(offeredItem), offered.cash);
    return `${this.#getOffererName(offer)}: ${goods} for ${describeSide(requestedItem, requested.cash)}`;
  }

  acceptOffer(offer: TradeOffer): void {
    const send = async () => {
      const result = await this.#client.actions.acceptTrade(offer);
      if (["terms_changed", "item_not_held", "unknown_target"].includes(result.code)) this.#hideOffer(offer);
      return result;
    };
    this.#actionSender.runAction({ label: `Accept the offer of ${this.#getOffererName(offer)}`, subject: getKey(offer), send });
  }

  // A reply tells the offerer. It needs the offer, so it precedes the decline.
  #declineOffer(offer: TradeOffer): void {
    const name = this.#getOffererName(offer);
    if (this.#actionSender.hasPendingAction(getKey(offer))) {
      return showToast(`You have already accepted the offer of ${name}`, "failure");
    }
    this.#actionSender.runAction({
      label: `Tell ${name} of the decline`,
      subject: `decline ${getKey(offer)}`,
      send: () => {
        this.#hideOffer(offer);
        const reply = this.#client.actions.replyToOffer(offer, `/me declines the offer of ${name}`);
        this.#client.actions.declineTrade(offer).catch(() => undefined); // The reply reports a failure.
        return reply;
      },
    });
  }

  #getOffererName({ offerer }: TradeOffer): string {
    const character = this.#client.objects.get(offerer);
    return character ? getName(character) : "Someone";
  }

  #hideOffer(offer: TradeOffer): void {
    this.#declinedKeys.add(getKey(offer));
    sessionStorage.setItem(DECLINED_STORAGE_KEY, [...this.#declinedKeys].join());
    this.updatePanel(); // Removes the buttons before a second click.
  }

  updatePanel(): void {
    const { tradeOffers } = this.#client.privateState;
    this.#declinedKeys = new Set(tradeOffers.map(getKey).filter((key) => this.#declinedKeys.has(key)));
    const offers = tradeOffers.filter((offer) => !this.#declinedKeys.has(getKey(offer)));
    const keys = offers.map(getKey);
    if (this.#offers.some((offer) => !keys.includes(getKey(offer)))) {
      this.#acceptanceTime = performance.now() + ACCEPTANCE_DELAY_MS;
    }
    this.#offers = offers;
    const disabled = this.findFirstOffer() === undefined;
    this.#slots = assignSlots(this.#slots, offers, getKey, findHoveredIndex(getElement("offers")));
    getElement("offer-card").hidden = this.#slots.length === 0;
    updateChildren("offers", `${disabled} ${this.#slots.length} ${keys.join()}`, () =>
      this.#slots.map(({ value: offer, reuseTime }) =>
        reuseTime === undefined ? this.#createRow(offer, disabled) : createElement("li", "muted", "Closed"),
      ),
    );
  }

  #createRow(offer: TradeOffer, disabled: boolean): HTMLElement {
    return createElement(
      "li",
      "",
      createElement("span", "", this.describeOffer(offer)),
      Object.assign(createButton("Accept", getKey(offer), () => this.acceptOffer(offer)), { disabled }),
      createButton("Decline", getKey(offer), () => this.#declineOffer(offer)),
    );
  }
}
