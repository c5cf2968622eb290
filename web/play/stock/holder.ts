// The panel "holder", with the contents of the shop, container or trunk in reach, and the interaction "trunk".
import type { Item, WorldObject } from "@nimbara/client";
import type { Game } from "@nimbara/client/game";
import { assignItemSlots, createButton, renderItemList, sendObjectAction } from "./item_rows.js";
import type { Slot } from "./row_slots.js";

const INSPECTION_RETRY_MS = 500;
const DIGIT_KEY_COUNT = 9;

// Stacks come first, so that their keys stay the same while others sell single items to the shop.
function listContents({ client: { inspection, world } }: Game): Item[] {
  const isStackable = ({ typeName }: Item) => Number((world.types.get(typeName)?.maxStackSize ?? 1) > 1);
  return [...(inspection?.contents ?? [])].sort((first, second) => isStackable(second) - isStackable(first));
}

function acquireItem(game: Game, item: Item): unknown {
  const { holder, client: { actions } } = game;
  const [verb, send] = holder?.kind === "shop" ? ["Buy", actions.buy] : ["Take", actions.take];
  return holder && sendObjectAction(game, verb, item, () => send(holder, item));
}

export function addHolder(game: Game): void {
  const { client, createElement: h } = game;
  let trunk: WorldObject | undefined;
  let inspected: WorldObject | undefined;
  let inspectionTime = 0;
  let slots: readonly Slot<Item>[] = [];
  let isStockListShown = false; // A script may have replaced it, and then no digit may buy.

  game.onUpdate(() => {
    trunk &&= game.findNearest((object) => object === trunk && !client.self.parent);
    const holder = trunk ?? game.findNearest(({ kind }) => kind === "shop" || kind === "container");
    // A refused inspection has ended, but the holder may be unlocked later.
    const isRetryDue = client.inspection?.isAccessible === false && performance.now() > inspectionTime + INSPECTION_RETRY_MS;
    if (holder !== inspected || isRetryDue) {
      client.inspect(holder);
      [inspected, inspectionTime, slots] = [holder, performance.now(), []];
    }
    slots = game.holder ? assignItemSlots("contents", slots, listContents(game)) : [];
    isStockListShown = false;
  });
  game.addPanel({
    id: "holder",
    area: "right",
    order: 30,
    title: () => (game.holder ? game.getName(game.holder) : ""),
    isVisible: () => game.holder !== undefined,
    render() {
      isStockListShown = true;
      return renderItemList(game, "contents", slots, (item, index) => [
        index < DIGIT_KEY_COUNT && !game.isTouchScreen && h("kbd", null, index + 1),
        createButton(game, game.holder?.kind === "shop" ? `Buy ${game.formatCash(item.price)}` : "Take", item.id, () => acquireItem(game, item)),
      ]);
    },
  });
  for (let index = 0; index < DIGIT_KEY_COUNT; ++index) {
    game.addKey(String(index + 1), () => {
      const slot = isStockListShown ? slots[index] : undefined;
      if (slot?.reuseTime !== undefined) return game.showToast(`${game.getName(slot.value)} is gone`, "failure");
      return slot && acquireItem(game, slot.value);
    });
  }
  game.addInteraction({
    id: "trunk",
    key: "R",
    findOffer() {
      const vehicle = client.self.parent ? undefined : game.findNearest(({ kind }) => kind === "player_vehicle");
      return vehicle && { label: "Trunk", run: () => (trunk = trunk === vehicle ? undefined : vehicle) };
    },
  });
}
