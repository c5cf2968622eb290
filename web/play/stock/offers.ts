// The panel "trade", with the offers that the player has received, and the interaction "accept".
import type { Integer, OfferedItem, TradeOffer } from "@nimbara/client";
import type { Game, View } from "@nimbara/client/game";
import { createButton, formatFields } from "./item_rows.js";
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

function describeItem(game: Game, item: OfferedItem): string {
  const details = [formatFields(game, item), item.balance && game.formatCash(item.balance), ...item.contents.map((part) => describeItem(game, part))].filter(Boolean);
  const units = describeUnits(game.getName(item), item.quantity);
  return details.length > 0 ? `${units} (${details.join(", ")})` : units;
}

function getOffererName(game: Game, { offerer }: TradeOffer): string {
  const character = game.client.objects.get(offerer);
  return character ? game.getName(character) : "Someone";
}

function describeOffer(game: Game, offer: TradeOffer): string {
  const { offered, offeredItem, requested } = offer;
  const describeSide = (item: string | undefined, cash: Integer) => [item, cash && game.formatCash(cash)].filter(Boolean).join(" and ") || "nothing";
  const ownItem = game.client.privateState.inventory.find(({ id }) => id === requested.item);
  const requestedItem = requested.item ? describeUnits(ownItem ? game.getName(ownItem) : "an item that you lack", requested.quantity) : undefined;
  return `${getOffererName(game, offer)}: ${describeSide(offeredItem && describeItem(game, offeredItem), offered.cash)} for ${describeSide(requestedItem, requested.cash)}`;
}

class Offers {
  slots: readonly Slot<TradeOffer>[] = [];
  readonly #game: Game;
  readonly #acceptedKeys = new Set<string>(); // Those whose acceptance has no result yet.
  #offers: readonly TradeOffer[] = []; // Not declined; oldest first.
  #declinedKeys = new Set(sessionStorage.getItem(DECLINED_STORAGE_KEY)?.split(","));
  #acceptanceTime = 0;

  constructor(game: Game) {
    this.#game = game;
  }

  /** The offer that the interaction accepts. */
  findFirstOffer(): TradeOffer | undefined {
    return performance.now() >= this.#acceptanceTime ? this.#offers[0] : undefined;
  }

  acceptOffer(offer: TradeOffer): unknown {
    const key = getKey(offer);
    const send = async () => {
      this.#acceptedKeys.add(key);
      const result = await this.#game.client.actions.acceptTrade(offer).finally(() => this.#acceptedKeys.delete(key));
      if (["terms_changed", "item_not_held", "unknown_target"].includes(result.code)) this.#hideOffer(offer);
      return result;
    };
    return !this.#declinedKeys.has(key) && this.#game.sendAction({ label: `Accept the offer of ${getOffererName(this.#game, offer)}`, subject: key, send });
  }

  updateSlots(): void {
    const { tradeOffers } = this.#game.client.privateState;
    this.#declinedKeys = new Set(tradeOffers.map(getKey).filter((key) => this.#declinedKeys.has(key)));
    const offers = tradeOffers.filter((offer) => !this.#declinedKeys.has(getKey(offer)));
    const keys = offers.map(getKey);
    if (this.#offers.some((offer) => !keys.includes(getKey(offer)))) this.#acceptanceTime = performance.now() + ACCEPTANCE_DELAY_MS;
    this.#offers = offers;
    this.slots = assignSlots(this.slots, offers, getKey, findHoveredIndex("offers"));
  }

  renderRow({ value: offer, reuseTime }: Slot<TradeOffer>): View {
    const game = this.#game;
    if (reuseTime !== undefined) return game.createElement("li", { class: "muted" }, "Closed");
    return game.createElement("li", { class: "" },
      game.createElement("span", null, describeOffer(game, offer)),
      createButton(game, "Accept", getKey(offer), () => this.acceptOffer(offer), this.findFirstOffer() === undefined),
      createButton(game, "Decline", getKey(offer), () => this.#declineOffer(offer)));
  }

  // A reply tells the offerer. It needs the offer, so it precedes the decline.
  #declineOffer(offer: TradeOffer): unknown {
    const game = this.#game;
    const name = getOffererName(game, offer);
    if (this.#acceptedKeys.has(getKey(offer))) return game.showToast(`You have already accepted the offer of ${name}`, "failure");
    const send = () => {
      this.#hideOffer(offer);
      const reply = game.client.actions.replyToOffer(offer, `/me declines the offer of ${name}`);
      game.client.actions.declineTrade(offer).catch(() => undefined); // The reply reports a failure.
      return reply;
    };
    return !this.#declinedKeys.has(getKey(offer)) && game.sendAction({ label: `Tell ${name} of the decline`, subject: getKey(offer), send });
  }

  #hideOffer(offer: TradeOffer): void {
    this.#declinedKeys.add(getKey(offer));
    sessionStorage.setItem(DECLINED_STORAGE_KEY, [...this.#declinedKeys].join());
  }
}

export function addOffers(game: Game): void {
  const offers = new Offers(game);
  game.onUpdate(() => offers.updateSlots());
  game.addPanel({
    id: "trade",
    area: "left",
    order: 20,
    title: "Offers",
    isVisible: () => offers.slots.length > 0,
    render: () => game.createElement("ul", { id: "offers", class: "items" }, offers.slots.map((slot) => offers.renderRow(slot))),
  });
  game.addInteraction({
    id: "accept",
    key: "Y",
    findOffer() {
      const offer = offers.findFirstOffer();
      return offer && { label: `Accept from ${describeOffer(game, offer)}`, run: () => offers.acceptOffer(offer) };
    },
  });
}
