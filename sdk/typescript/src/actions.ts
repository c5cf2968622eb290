// The built-in actions, which docs/reference/game.md describes, and the actions of scripts.
import type { ActionMessage, ActionResult } from "./action_queue.js";
import { encodeLocation, type LocationInput } from "./geometry.js";
import { findTerms } from "./item_terms.js";
import type { Item } from "./objects.js";
import type { TradeOffer } from "./private_state.js";
import { encodeValue, type Integer, type ObjectId, type Value } from "./values.js";
import type { World } from "./world.js";

/** An id, or a WorldObject or an Item. */
export type Reference = ObjectId | { readonly id: ObjectId };

/** One side of a trade. */
export interface Goods {
  item?: Reference;
  /** Units of `item`; 1 by default. */
  quantity?: number;
  cash?: Integer;
}

type Type = NonNullable<ActionMessage["type"]>;

export function getId(reference: Reference | undefined): ObjectId {
  return typeof reference === "object" ? reference.id : (reference ?? 0n);
}

/** Each method throws RangeError for a quantity or an amount that is not an integer. */
export function createActions(
  sendAction: (action: ActionMessage) => Promise<ActionResult>,
  findItem: (id: ObjectId) => Item | undefined,
  getWorld: () => World,
) {
  const send = (type: Type, target?: Reference) => sendAction({ target: getId(target), type });
  const selectUnits = (item: Reference, quantity = 1) => {
    // On the wire 0 means 1.
    if (quantity < 1) throw new RangeError(`quantity ${quantity} is below 1`);
    return { item: getId(item), quantity: BigInt(quantity) };
  };
  const withTarget =
    (name: "toggleDoor" | "mount" | "grapple" | "lock" | "unlock" | "enter") =>
    (target: Reference) =>
      send({ case: name, value: {} }, target);
  const withItem =
    (name: "give" | "take" | "store" | "remoteGive" | "attack" | "treat") =>
    (target: Reference, item: Reference, quantity?: number) =>
      send({ case: name, value: selectUnits(item, quantity) }, target);
  const withTerms = (name: "buy" | "sell") => (shop: Reference, item: Reference, quantity?: number) => {
    const expected = findTerms(typeof item === "object" ? item : {}, findItem(getId(item)), getWorld());
    return send({ case: name, value: { ...selectUnits(item, quantity), expected } }, shop);
  };
  return {
    /** Runs an action that a script defines. */
    call: (name: string, values?: Value, target?: Reference) =>
      send({ case: "script", value: { name, arguments: encodeValue(values) } }, target),
    toggleDoor: withTarget("toggleDoor"),
    lock: withTarget("lock"),
    unlock: withTarget("unlock"),
    enter: withTarget("enter"),
    mount: withTarget("mount"),
    dismount: () => send({ case: "dismount", value: {} }),
    grapple: withTarget("grapple"),
    release: () => send({ case: "release", value: {} }),
    give: withItem("give"),
    take: withItem("take"),
    store: withItem("store"),
    /** Like `sell`, it gets "terms_changed" if the price or a public field is no longer that of `item`. */
    buy: withTerms("buy"),
    sell: withTerms("sell"),
    remoteGive: withItem("remoteGive"),
    attack: withItem("attack"),
    treat: withItem("treat"),
    respawn: () => send({ case: "respawn", value: {} }),
    consume: (item: Reference, quantity?: number) =>
      send({ case: "consume", value: selectUnits(item, quantity) }),
    splitStack: (item: Reference, quantity: number) =>
      send({ case: "splitStack", value: selectUnits(item, quantity) }),
    mergeStacks: (source: Reference, destination: Reference) =>
      send({
        case: "mergeStacks",
        value: { source: getId(source), destination: getId(destination) },
      }),
    remotePay: (recipient: Reference, amount: number) =>
      send({ case: "remotePay", value: { amount: BigInt(amount) } }, recipient),
    offerTrade: (partner: Reference, offered: Goods, requested: Goods) => {
      const offer = selectUnits(offered.item ?? 0n, offered.quantity);
      const request = selectUnits(requested.item ?? 0n, requested.quantity);
      const value = {
        offeredItem: offer.item,
        offeredQuantity: offer.item && offer.quantity,
        offeredCash: BigInt(offered.cash?.valueOf() ?? 0),
        requestedItem: request.item,
        requestedQuantity: request.item && request.quantity,
        requestedCash: BigInt(requested.cash?.valueOf() ?? 0),
      };
      return send({ case: "offerTrade", value }, partner);
    },
    acceptTrade: ({ offerer, sequence }: Pick<TradeOffer, "offerer" | "sequence">) =>
      send({ case: "acceptTrade", value: { offerSequence: BigInt(sequence) } }, offerer),
    /** Removes the offer. That sender's later offers give way to other senders' until one is accepted. */
    declineTrade: ({ offerer, sequence }: Pick<TradeOffer, "offerer" | "sequence">) =>
      send({ case: "declineTrade", value: { offerer, offerSequence: BigInt(sequence) } }),
    /** Chat that only the sender of a pending offer receives, anywhere in the city. */
    replyToOffer: ({ offerer }: Pick<TradeOffer, "offerer">, text: string) =>
      send({ case: "chat", value: { text } }, offerer),
    /** Local chat, unless `channel` is given. The prefix "/me " makes an emote. */
    chat: (text: string, channel = "") => send({ case: "chat", value: { text, channel } }),
    joinChannel: (name: string) => send({ case: "joinChannel", value: { name } }),
    leaveChannel: (name: string) => send({ case: "leaveChannel", value: { name } }),
    /** Privileged. Moves the group of `target`, or else the own group. */
    teleport: (location: LocationInput, target?: Reference) =>
      send({ case: "teleport", value: encodeLocation(location) }, target),
  };
}

export type Actions = ReturnType<typeof createActions>;
