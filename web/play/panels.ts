// The inventory, and the contents of the shop or container in reach.
import type { ActionResult, Client, Item, PrivateState, WorldObject } from "@nimbara/client";
import type { ActionSender } from "./action_sender.js";
import { describeFields, formatCash, formatValue, getName, getTextColor } from "./appearance.js";
import { createButton, createElement, getElement, setText, showPrompt, showToast, updateChildren } from "./dom.js";
import { createObjectAction, findNearest, findNearestWhere, offerItem, toggleLock } from "./interactions.js";
import { addShortcutListener } from "./keyboard.js";
import { findHoveredIndex } from "./pointer_anchor.js";
import { assignSlots, type Slot } from "./row_slots.js";

const MAX_ROW_COUNT = 200;
const INSPECTION_RETRY_MS = 500;

function createRows(
  slots: readonly Slot<Item>[],
  createControls: (item: Item, index: number) => HTMLElement[],
) {
  if (slots.length === 0) return [createElement("li", "muted", "Empty")];
  const rows = slots.slice(0, MAX_ROW_COUNT).map(({ value: item, reuseTime }, index) => {
    const name = getName(item);
    const icon = createElement("span", "icon", [...name][0] ?? "");
    icon.style.background = getTextColor(name);
    const quantity = createElement("span", "muted", item.quantity > 1 ? ` ×${item.quantity}` : "");
    return createElement(
      "li",
      reuseTime === undefined ? "" : "muted",
      icon,
      createElement("span", "name", name, createElement("small", "muted", describeFields(item))),
      ...(reuseTime === undefined ? [quantity, ...createControls(item, index)] : ["Gone"]),
    );
  });
  const hiddenCount = slots.length - rows.length;
  return hiddenCount > 0
    ? [...rows, createElement("li", "muted", `and ${hiddenCount} more`)]
    : rows;
}

// Stacks come first, so that their keys stay the same while others sell single items to the shop.
function listContents({ inspection, world }: Client): Item[] {
  const isStackable = ({ typeName }: Item) =>
    Number((world.types.get(typeName)?.maxStackSize ?? 1) > 1);
  return [...(inspection?.contents ?? [])].sort(
    (first, second) => isStackable(second) - isStackable(first),
  );
}

function assignItemSlots(listId: string, previous: readonly Slot<Item>[], items: readonly Item[]): Slot<Item>[] {
  return assignSlots(previous.slice(0, MAX_ROW_COUNT), items, ({ id }) => id, findHoveredIndex(getElement(listId)));
}

function summarizeSlots(slots: readonly Slot<Item>[]): string {
  return slots
    .map(({ value: item, reuseTime }) =>
      reuseTime === undefined ? [item.id, item.quantity, item.price, item.name, item.lockName, describeFields(item)] : "removed",
    )
    .join();
}

function announceChanges(previous: PrivateState, current: PrivateState): void {
  const changes = new Map<string, number>();
  for (const [{ inventory }, sign] of [
    [previous, -1],
    [current, 1],
  ] as const) {
    for (const item of inventory) {
      changes.set(getName(item), (changes.get(getName(item)) ?? 0) + sign * item.quantity);
    }
  }
  const formatSign = (change: number) => (change > 0 ? "+" : "−");
  const parts = [...changes]
    .filter(([, change]) => change !== 0)
    .map(([name, change]) => `${formatSign(change)}${Math.abs(change)} ${name}`);
  const cash = BigInt(current.balance.valueOf()) - BigInt(previous.balance.valueOf());
  if (cash !== 0n) parts.push(formatSign(Number(cash)) + formatCash(cash < 0n ? -cash : cash));
  if (parts.length > 0) showToast(parts.join(", "), "good");
}

export class Panels {
  readonly #client: Client;
  readonly #actionSender: ActionSender;
  #holder?: WorldObject;
  #contents: readonly Slot<Item>[] = []; // As displayed.
  #inventory: readonly Slot<Item>[] = [];
  #inspectionTime = 0;

  constructor(client: Client, actionSender: ActionSender) {
    this.#client = client;
    this.#actionSender = actionSender;
    let previous = client.privateState;
    client.on("privateState", (state) => {
      announceChanges(previous, state);
      previous = state;
    });
    addShortcutListener((name) => {
      const slot = this.#contents[Number(name) - 1];
      if (!slot) return;
      if (slot.reuseTime === undefined) this.#acquireItem(slot.value);
      else showToast(`${getName(slot.value)} is gone`, "failure");
    });
  }

  update(holder: WorldObject | undefined, now: number): void {
    const client = this.#client;
    // A refused inspection has ended, but the holder may be unlocked later.
    const isRetryDue =
      client.inspection?.isAccessible === false && now > this.#inspectionTime + INSPECTION_RETRY_MS;
    if (holder !== this.#holder || isRetryDue) {
      client.inspect(holder);
      this.#inspectionTime = now;
    }
    if (holder !== this.#holder) this.#contents = [];
    this.#holder = holder;
    const openHolder = client.inspection?.isAccessible ? holder : undefined;
    this.#updateInventory(openHolder);
    getElement("holder").hidden = !openHolder;
    const contents = (this.#contents = openHolder ? assignItemSlots("contents", this.#contents, listContents(client)) : []);
    if (!openHolder) return;
    setText("holder-name", getName(openHolder));
    updateChildren("contents", `${openHolder.id} ${summarizeSlots(contents)}`, () =>
      createRows(contents, (item, index) => [
        ...(index < 9 ? [createElement("kbd", "", String(index + 1))] : []),
        createButton(openHolder.kind === "shop" ? `Buy ${formatCash(item.price)}` : "Take", item.id, () =>
          this.#acquireItem(item),
        ),
      ]),
    );
  }

  /** The item in the inventory's first row that is not empty. */
  findFirstItem(): Item | undefined {
    return this.#inventory.find(({ reuseTime }) => reuseTime === undefined)?.value;
  }

  #confirmConsumption(item: Item): void {
    const action = createObjectAction("Use up", item, (subject) => this.#client.actions.consume(subject));
    showPrompt("consumption", `This destroys ${item.quantity > 1 ? "one " : ""}${getName(item)}.`, {
      Destroy: () => this.#actionSender.runAction(action),
      Keep: () => undefined,
    });
  }

  #acquireItem(item: Item): void {
    const { buy, take } = this.#client.actions;
    const holder = this.#holder;
    if (!holder) return;
    const [verb, send] = holder.kind === "shop" ? ["Buy", buy] : ["Take", take];
    this.#actionSender.runAction(createObjectAction(verb, item, () => send(holder, item)));
  }

  #useKey({ lockName }: Item): void {
    const lockable = findNearestWhere(this.#client, (object) => object.lockName === lockName);
    if (lockable) toggleLock(this.#client, this.#actionSender, lockable);
    else showToast("This key fits no lock in reach", "failure");
  }

  #updateInventory(holder: WorldObject | undefined): void {
    const client = this.#client;
    const { actions, privateState, self } = client;
    const hasPartner = findNearest(client, "player_character") !== undefined;
    const createActionButton = (label: string, item: Item, send: () => Promise<ActionResult>) =>
      createButton(label, item.id, () => this.#actionSender.runAction(createObjectAction(label, item, send)));
    const createTransferButton = (item: Item) => {
      if (holder?.kind === "shop") return [createActionButton("Sell", item, () => actions.sell(holder, item))];
      if (holder) return [createActionButton("Store", item, () => actions.store(holder, item))];
      return hasPartner ? [createButton("Offer", item.id, () => offerItem(client, this.#actionSender, item))] : [];
    };
    setText("balance", formatCash(privateState.balance));
    Object.assign(getElement("health"), { max: self.maxHealth, value: self.health });
    this.#inventory = assignItemSlots("items", this.#inventory, privateState.inventory);
    updateChildren(
      "items",
      `${holder?.id ?? hasPartner} ${summarizeSlots(this.#inventory)}`,
      () =>
        createRows(this.#inventory, (item) => [
          ...createTransferButton(item),
          item.lockName
            ? createButton("Use", item.id, () => this.#useKey(item))
            : createButton("Use up", item.id, () => this.#confirmConsumption(item)),
        ]),
    );
    const fields = { ...self.fields, ...privateState.fields };
    updateChildren("fields", formatValue(fields), () =>
      Object.entries(fields).flatMap(([name, value]) => [
        createElement("dt", "", name),
        createElement("dd", "", formatValue(value)),
      ]),
    );
  }
}
