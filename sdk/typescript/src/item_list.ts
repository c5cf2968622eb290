import { rememberTerms } from "./item_terms.js";
import { decodeControllerFields, decodeDetails, type Item, parseState } from "./objects.js";
import * as proto from "./protocol.js";
import type { ObjectId } from "./values.js";
import { decodeKind, type World } from "./world.js";

/** The contents of one holder. */
export class ItemList {
  /** False while the gateway has further items or changes to send. */
  isComplete = true;
  readonly #messages = new Map<ObjectId, proto.ItemChanges_Item>();
  readonly #items = new Map<ObjectId, Item>();

  /** `isOwn` says whether the items have their controller's fields. */
  constructor(private readonly isOwn: boolean) {}

  /** Returns a new array, in ascending order of ids. */
  listItems(): Item[] {
    return [...this.#items.values()].sort((first, second) => (first.id < second.id ? -1 : 1));
  }

  applyChanges(changes: proto.ItemChanges | undefined, world: World): void {
    if (changes) this.isComplete = !changes.isIncomplete;
    for (const id of changes?.removals ?? []) {
      this.#messages.delete(id);
      this.#items.delete(id);
    }
    for (const message of changes?.upserts ?? []) this.#putItem(message, world);
  }

  /** Applies the field defaults of a changed definition. */
  refreshDetails(world: World): void {
    for (const message of this.#messages.values()) this.#putItem(message, world);
  }

  #putItem(message: proto.ItemChanges_Item, world: World): void {
    const { id, kind, quantity, publicState } = message;
    const details = decodeDetails(decodeKind(kind), publicState, world);
    if (this.isOwn) {
      const state = parseState(proto.ControllerStateSchema, message.controllerState);
      const ownFields = decodeControllerFields(state, details.typeName, world);
      details.fields = { ...details.fields, ...ownFields };
    }
    this.#messages.set(id, message);
    const item = { id, quantity: Number(quantity), ...details };
    rememberTerms(item, publicState, world);
    this.#items.set(id, item);
  }
}
