// Gives each value of a list a fixed row, and so a fixed key.

// A click or a key that was meant for a removed value must not reach the next value in its row.
const REUSE_DELAY_MS = 5000;

export interface Slot<Value> {
  value: Value;
  /** Set for a removed value: the time after which another value may take the row. */
  reuseTime?: number;
}

/**
 * Returns the slots of `values`. A value of `previous` keeps its index. The row at `hoveredIndex`
 * is not reused until the pointer has left it.
 */
export function assignSlots<Value>(
  previous: readonly Slot<Value>[],
  values: readonly Value[],
  getKey: (value: Value) => unknown,
  hoveredIndex: number,
): Slot<Value>[] {
  const now = performance.now();
  const unassigned = new Map(values.map((value) => [getKey(value), value]));
  const slots = previous.map((slot, index): Slot<Value> => {
    const value = unassigned.get(getKey(slot.value));
    unassigned.delete(getKey(slot.value));
    if (value !== undefined) return { value };
    const keepsReuseTime = slot.reuseTime !== undefined && index !== hoveredIndex;
    return keepsReuseTime ? slot : { value: slot.value, reuseTime: now + REUSE_DELAY_MS };
  });
  const isFree = (slot?: Slot<Value>) => now > (slot?.reuseTime ?? now);
  let index = 0;
  for (const value of unassigned.values()) {
    while (index < slots.length && !isFree(slots[index])) ++index;
    slots[index] = { value };
  }
  while (isFree(slots.at(-1))) slots.pop();
  return slots;
}
