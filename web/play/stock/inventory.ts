// The panel "inventory", and the interaction "offer" for its first item.
import type { Item, PrivateState } from "@nimbara/client";
import type { Game, View } from "@nimbara/client/game";
import { toggleLock } from "./interactions.js";
import { assignItemSlots, createButton, renderItemList, sendObjectAction } from "./item_rows.js";
import type { Slot } from "./row_slots.js";

function announceChanges(game: Game, previous: PrivateState, current: PrivateState): void {
  const changes = new Map<string, number>();
  for (const [{ inventory }, sign] of [[previous, -1], [current, 1]] as const) {
    for (const item of inventory) changes.set(game.getName(item), (changes.get(game.getName(item)) ?? 0) + sign * item.quantity);
  }
  const formatSign = (change: number) => (change > 0 ? "+" : "−");
  const parts = [...changes].filter(([, change]) => change !== 0).map(([name, change]) => `${formatSign(change)}${Math.abs(change)} ${name}`);
  const cash = BigInt(current.balance.valueOf()) - BigInt(previous.balance.valueOf());
  if (cash !== 0n) parts.push(formatSign(Number(cash)) + game.formatCash(cash < 0n ? -cash : cash));
  if (parts.length > 0) game.showToast(parts.join(", "), "good");
}

function findPartner(game: Game) {
  return game.findNearest(({ kind }) => kind === "player_character");
}

// Offers one unit at its price to the nearest player.
async function offerItem(game: Game, item: Item): Promise<void> {
  const partner = findPartner(game);
  if (!partner) return;
  const description = `${game.getName(item)} to ${game.getName(partner)}`;
  await game.sendAction({ label: `Offer ${description}`, subject: item.id, send: () => game.client.actions.offerTrade(partner, { item }, { cash: item.price }) });
  game.showToast(`Offered ${description}`);
}

async function consumeItem(game: Game, verb: string, item: Item): Promise<void> {
  await sendObjectAction(game, verb, item, () => game.client.actions.consume(item));
  const soundPath = game.client.world.types.get(item.typeName)?.appearance.sounds.get("use");
  if (soundPath) game.playSound(soundPath);
}

function useKey(game: Game, { lockName }: Item): unknown {
  const lockable = game.findNearest((object) => object.lockName === lockName);
  return lockable ? toggleLock(game, lockable) : game.showToast("This key fits no lock in reach", "failure");
}

// An item without an effect is only destroyed, which needs a confirmation.
function renderUseButton(game: Game, item: Item): View {
  if (item.lockName) return createButton(game, "Use", item.id, () => useKey(game, item));
  if (item.healing > 0) return createButton(game, "Use", item.id, () => consumeItem(game, "Use", item));
  return createButton(game, "Use up", item.id, () =>
    game.showPrompt("consumption", `This destroys ${item.quantity > 1 ? "one " : ""}${game.getName(item)}.`, {
      Destroy: () => consumeItem(game, "Use up", item),
      Keep: () => undefined,
    }));
}

function renderTransferButton(game: Game, item: Item, hasPartner: boolean): View {
  const { holder, client: { actions } } = game;
  if (!holder) return hasPartner && createButton(game, "Offer", item.id, () => offerItem(game, item));
  const [verb, send] = holder.kind === "shop" ? ["Sell", actions.sell] : ["Store", actions.store];
  return createButton(game, verb, item.id, () => sendObjectAction(game, verb, item, () => send(holder, item)));
}

export function addInventory(game: Game): void {
  let state = game.client.privateState;
  let slots: readonly Slot<Item>[] = [];
  game.on("privateState", (current) => {
    announceChanges(game, state, current);
    state = current;
  });
  game.onUpdate(() => (slots = assignItemSlots("items", slots, state.inventory)));
  game.addPanel({
    id: "inventory",
    area: "right",
    order: 20,
    title: "Inventory",
    render() {
      const hasPartner = findPartner(game) !== undefined;
      return renderItemList(game, "items", slots, (item) => [renderTransferButton(game, item, hasPartner), renderUseButton(game, item)]);
    },
  });
  game.addInteraction({
    id: "offer",
    key: "T",
    findOffer() {
      const item = slots.find(({ reuseTime }) => reuseTime === undefined)?.value;
      const partner = item && findPartner(game);
      return partner && { label: `Offer ${game.getName(item)} to ${game.getName(partner)} for ${game.formatCash(item.price)}`, run: () => offerItem(game, item) };
    },
  });
}
