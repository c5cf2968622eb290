// The rules of docs/reference/game.md and docs/guides/roleplay.md for the actions that the workload sends.
import { isDeepStrictEqual } from "node:util";
import { isObstructed } from "./obstacles.js";
import { getAssetName, getDistanceInMeters, getPublicState } from "./object_state.js";
import { Kind, convertValue, decodeMessage } from "./schema.js";
import { findFund, isFundAction, listScriptExchanges, listScriptRefusals } from "./script_rules.js";

const RANGED_ACTIONS = new Set([
  ...["toggle_door", "mount", "grapple", "give", "take", "store", "buy", "sell"],
  ...["offer_trade", "accept_trade", "script:barter"],
]);

export function parseAction(bytes) {
  const { target, ...choice } = decodeMessage("Action", bytes);
  const [[type, fields]] = Object.entries(choice);
  if (type !== "script") return { target, type, fields };
  return { target, type: `script:${fields.name}`, fields: convertValue(fields.arguments) };
}

export function isRangedAction({ type }) {
  return RANGED_ACTIONS.has(type);
}

// Returns the root, other than the actor, that the action needs. A script's message needs none.
export function findOtherParty(replay, action) {
  if (isFundAction(action)) return findFund(replay).id;
  return action.type === "script:tip" ? action.fields.recipient : action.target;
}

// Returns the refusal that the target's visibility and distance demand, if any.
export function findTargetRefusal(replay, actor, { target: id, type }) {
  if (!RANGED_ACTIONS.has(type) && type !== "teleport") return undefined;
  const target = replay.objects.get(id);
  if (!target?.layers) return "RESULT_UNKNOWN_TARGET";
  const isFar = getDistanceInMeters(actor, target) > replay.definition.interaction_radius_m;
  return isFar && type !== "teleport" ? "RESULT_OUT_OF_RANGE" : undefined;
}

export function listChannels({ controller_state }) {
  return decodeMessage("ControllerState", controller_state).channels ?? [];
}

function findOffer(actor, { target, fields }) {
  return decodeMessage("ControllerState", actor.controller_state).trade_offers?.find(
    (offer) => offer.offerer === target && offer.offer_sequence === fields.offer_sequence,
  );
}

// The workload's items have no contents.
function isOfferedAsShown(replay, { terms, offered_item: shown }) {
  return (
    shown?.id === terms.offered_item &&
    Number(shown.quantity) === Number(terms.offered_quantity ?? 1) &&
    isDeepStrictEqual(shown.public_state, getPublicState(replay.objects.get(shown.id)))
  );
}

// Returns the items and cash that `action` needs, each as { item and quantity, or cash,
// source, destination }.
function listExchanges(replay, actor, action) {
  const { target, type, fields } = action;
  const outgoing = { source: actor.id, destination: target };
  const incoming = { source: target, destination: actor.id };
  const quantity = Number(fields.quantity ?? 1);
  const units = { item: fields.item, quantity };
  const price = Number(getPublicState(replay.objects.get(fields.item)).price ?? 0) * quantity;
  const terms = (type === "accept_trade" ? findOffer(actor, action)?.terms : fields) ?? {};
  const offeredUnits = { item: terms.offered_item, quantity: Number(terms.offered_quantity ?? 1) };
  const exchanges = {
    split_stack: [{ ...units, source: actor.id, destination: actor.id }],
    merge_stacks: [fields.source, fields.destination].map((item) => ({
      item,
      quantity: 1,
      source: actor.id,
      destination: actor.id,
    })),
    give: [{ ...units, ...outgoing }],
    store: [{ ...units, ...outgoing }],
    remote_give: [{ ...units, ...outgoing }],
    remote_pay: [{ cash: Number(fields.amount), ...outgoing }],
    take: [{ ...units, ...incoming }],
    buy: [
      { ...units, ...incoming },
      { cash: price, ...outgoing },
    ],
    sell: [
      { ...units, ...outgoing },
      { cash: price, ...incoming },
    ],
    offer_trade: [{ ...offeredUnits, ...outgoing }],
    accept_trade: [
      { ...offeredUnits, ...incoming },
      { cash: Number(terms.requested_cash ?? 0), ...outgoing },
    ],
  };
  return (exchanges[type] ?? listScriptExchanges(replay, actor, action)).filter(
    (exchange) => exchange.item || exchange.cash,
  );
}

// Returns every refusal that applies to `action` in the current state.
export function listRefusals(replay, actor, action) {
  const { type, fields } = action;
  const target = replay.objects.get(action.target);
  const getParent = (object) => replay.objects.get(getPublicState(object).parent);
  const isRiding = getParent(actor)?.kind === Kind.KIND_PLAYER_VEHICLE;
  const isHolding = actor.links.some((link) => getParent(replay.objects.get(link)) === actor);
  const { riders = [], seat_count } = getPublicState(target);
  const offer = type === "accept_trade" && findOffer(actor, action);
  const exchanges = listExchanges(replay, actor, action);
  const conditions = {
    RESULT_ITEM_NOT_HELD: exchanges.some(
      ({ item, quantity, source }) =>
        item &&
        (replay.objects.get(item)?.holder !== source ||
          replay.objects.get(item).quantity < quantity),
    ),
    RESULT_INSUFFICIENT_FUNDS: exchanges.some(
      ({ cash, source }) => cash > replay.objects.get(source).balance,
    ),
    RESULT_MALFORMED:
      type === "split_stack" &&
      replay.objects.get(fields.item)?.quantity === Number(fields.quantity),
    RESULT_NOT_A_MEMBER:
      type === "chat" && fields.channel && !listChannels(actor).includes(fields.channel),
    RESULT_NO_SUCH_OFFER: type === "accept_trade" && !offer,
    RESULT_TERMS_CHANGED: offer && offer.terms.offered_item && !isOfferedAsShown(replay, offer),
    RESULT_OBSTRUCTED: isRangedAction(action) && isObstructed(replay, actor, target),
    RESULT_NO_FREE_SEAT: type === "mount" && riders.length >= seat_count,
    RESULT_ALREADY_COUPLED:
      (type === "mount" && actor.links.length > 0) ||
      (type === "grapple" &&
        (getParent(target) || getParent(actor) === target || isRiding || isHolding)),
    RESULT_NOT_COUPLED:
      (type === "dismount" && !isRiding) ||
      (type === "release" && !isHolding && (isRiding || !getParent(actor))),
  };
  const refusals = Object.keys(conditions).filter((name) => conditions[name]);
  return [
    ...refusals,
    ...listScriptRefusals(replay, actor, action),
    findTargetRefusal(replay, actor, action),
  ].filter(Boolean);
}

// An offer expires on the node's clock, before the record gets its time.
export function isOfferExpired(replay, actor, action) {
  return Number(findOffer(actor, action)?.expiry_world_time_us) <= replay.worldTimeUs;
}

// Describes the net effect of `changes`, each { holder, asset, amount }.
export function describeChanges(changes) {
  const totals = new Map();
  for (const { holder, asset, amount } of changes) {
    const key = `${asset} of ${holder}`;
    totals.set(key, (totals.get(key) ?? 0) + amount);
  }
  const parts = [...totals].filter(([, total]) => total !== 0);
  return (
    parts
      .map(([key, total]) => `${key} by ${total}`)
      .sort()
      .join(", ") || "nothing"
  );
}

// Returns the changes of a successful `action`.
export function listExpectedChanges(replay, actor, action) {
  if (action.type === "offer_trade") return [];
  return listExchanges(replay, actor, action).flatMap(
    ({ item, quantity, cash, source, destination }) => {
      const [asset, amount] = item
        ? [getAssetName(replay.objects.get(item)), quantity]
        : ["cash", cash];
      return [
        { holder: source, asset, amount: -amount },
        { holder: destination, asset, amount },
      ];
    },
  );
}
