// The rows of the inventory and of a holder's contents.
import type { ActionResult, Item, WorldObject } from "@nimbara/client";
import type { Game, View } from "@nimbara/client/game";
import { findHoveredIndex } from "./pointer_anchor.js";
import { assignSlots, type Slot } from "./row_slots.js";

const MAX_ROW_COUNT = 200;

/** Sends an action whose label is `verb` and the name of `object`. The page shows a refusal. */
export function sendObjectAction(game: Game, verb: string, object: Item | WorldObject, send: () => Promise<ActionResult>): Promise<ActionResult> {
  return game.sendAction({ label: `${verb} ${game.getName(object)}`, subject: object.id, send });
}

export function formatFields(game: Game, item: Item): string {
  return game.describeFields(item).map(([label, text]) => `${label}: ${text}`).join(", ");
}

/** Its key makes it another element when `subject` or `label` changes, so a click in progress is dropped. */
export function createButton({ createElement }: Game, label: string, subject: string | bigint, onClick: () => unknown, disabled = false): View {
  return createElement("button", { key: `${subject} ${label}`, onClick, disabled }, label);
}

/** `listId` is that of renderItemList. */
export function assignItemSlots(listId: string, previous: readonly Slot<Item>[], items: readonly Item[]): Slot<Item>[] {
  return assignSlots(previous.slice(0, MAX_ROW_COUNT), items, ({ id }) => id, findHoveredIndex(listId));
}

export function renderItemList(game: Game, listId: string, slots: readonly Slot<Item>[], renderControls: (item: Item, index: number) => View): View {
  const h = game.createElement;
  const rows = slots.slice(0, MAX_ROW_COUNT).map(({ value: item, reuseTime }, index) =>
    h("li", { class: reuseTime === undefined ? "" : "muted" },
      game.createIcon(item),
      h("span", { class: "name" },
        game.getName(item),
        reuseTime === undefined && item.quantity > 1 && h("span", { class: "muted" }, ` ×${item.quantity}`),
        h("small", { class: "muted" }, formatFields(game, item))),
      reuseTime === undefined ? renderControls(item, index) : "Gone"));
  const note = slots.length === 0 ? "Empty" : slots.length > rows.length && `and ${slots.length - rows.length} more`;
  return h("ul", { id: listId, class: "items" }, rows, note && h("li", { class: "muted" }, note));
}
