// Gives each item of an open shop or container a fixed row, and so a fixed key.
import type { Item } from "@nimbara/client";

// A click or a key that was meant for a removed item must not reach the next item in its row.
const REUSE_DELAY_MS = 5000;

export interface Slot {
  item: Item;
  /** When the item was found to be removed. */
  removalTime?: number;
}

/** Returns the slots of `items`. An item of `previous` keeps its index. */
export function assignSlots(previous: readonly Slot[], items: readonly Item[], now: number): Slot[] {
  const unassigned = new Map(items.map((item) => [item.id, item]));
  const slots = previous.map((slot): Slot => {
    const item = unassigned.get(slot.item.id);
    unassigned.delete(slot.item.id);
    return item ? { item } : { removalTime: now, ...slot };
  });
  const isFree = (slot?: Slot) => now - (slot?.removalTime ?? now) > REUSE_DELAY_MS;
  let index = 0;
  for (const item of unassigned.values()) {
    while (index < slots.length && !isFree(slots[index])) ++index;
    slots[index] = { item };
  }
  while (isFree(slots.at(-1))) slots.pop();
  return slots;
}
