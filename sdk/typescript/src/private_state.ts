// What only the own player sees: its cash, inventory, offers and the inspected holder.
import type { Request } from "./gateway_connection.js";
import { ItemList } from "./item_list.js";
import { decodeControllerFields, decodeDetails, type Item, parseState } from "./objects.js";
import * as proto from "./protocol.js";
import { decodeInteger, type Fields, type Integer, type ObjectId } from "./values.js";
import { CHARACTER_TYPE_NAME, type World } from "./world.js";

export interface TradeSide {
  item: ObjectId | undefined;
  quantity: number;
  cash: Integer;
}

/** The units that an acceptance brings, with their public state. */
export interface OfferedItem extends Item {
  /** Cash inside the item. */
  readonly balance: Integer;
  readonly contents: readonly OfferedItem[];
}

export interface TradeOffer {
  offerer: ObjectId;
  sequence: number;
  offered: TradeSide;
  requested: TradeSide;
  offeredItem: OfferedItem | undefined;
}

/** Immutable: each change makes a new one. */
export interface PrivateState {
  balance: Integer;
  /** In ascending order of ids. */
  inventory: readonly Item[];
  /** False while the rest of an inventory of more than 768 KiB is on its way. */
  isInventoryComplete: boolean;
  tradeOffers: readonly TradeOffer[];
  channels: readonly string[];
  /** The character's custom fields that only its controller sees, defaults included. */
  fields: Fields;
}

export interface Inspection {
  holder: ObjectId;
  /** False if the holder is unknown, locked or out of range; the inspection then ends. */
  isAccessible: boolean;
  /** Omits the items that the inventory has. */
  contents: readonly Item[];
  /** False while the rest of large contents is on its way, and after a gateway switch until they are current. */
  isComplete: boolean;
}

function decodeSide(item = 0n, quantity = 0n, cash = 0n): TradeSide {
  return {
    item: item || undefined,
    quantity: Number(item && (quantity || 1n)),
    cash: decodeInteger(cash),
  };
}

function decodeOfferedItem(message: proto.OfferedItem, world: World): OfferedItem {
  return {
    id: message.id,
    quantity: Number(message.quantity),
    ...decodeDetails("item", message.publicState ?? new Uint8Array(), world),
    balance: decodeInteger(message.balance),
    contents: message.contents.map((item) => decodeOfferedItem(item, world)),
  };
}

function decodeOffer(
  { offerer, offerSequence, terms, offeredItem }: proto.ControllerState_TradeOffer,
  world: World,
): TradeOffer {
  return {
    offerer,
    sequence: Number(offerSequence),
    offered: decodeSide(terms?.offeredItem, terms?.offeredQuantity, terms?.offeredCash),
    requested: decodeSide(terms?.requestedItem, terms?.requestedQuantity, terms?.requestedCash),
    offeredItem: offeredItem && decodeOfferedItem(offeredItem, world),
  };
}

export class PrivateStateTracker {
  state: PrivateState = { balance: 0, inventory: [], isInventoryComplete: true, tradeOffers: [], channels: [], fields: {} };
  repositionCount = 0;
  #inventory = new ItemList(true);
  /** From a welcome until the next private change. */
  #isResetPending = false;
  #change?: proto.Frame_PrivateChange;

  /** Returns whether `state` is new. */
  applyFrame(frame: proto.Frame, world: World): boolean {
    if (!frame.welcome && !frame.privateChange && !frame.definition) return false;
    if (frame.welcome) this.#isResetPending = true;
    if (frame.privateChange && this.#isResetPending) {
      this.#inventory = new ItemList(true);
      this.#isResetPending = false;
    }
    if (frame.welcome ?? frame.definition) this.#inventory.refreshDetails(world);
    this.#inventory.applyChanges(frame.privateChange?.inventory, world);
    this.#change = frame.privateChange ?? this.#change;
    const { balance = 0n, controllerState = new Uint8Array() } = this.#change ?? {};
    const state = parseState(proto.ControllerStateSchema, controllerState);
    this.repositionCount = state.repositionCount;
    this.state = {
      balance: decodeInteger(balance),
      inventory: this.#inventory.listItems(),
      isInventoryComplete: this.#inventory.isComplete,
      tradeOffers: state.tradeOffers.map((offer) => decodeOffer(offer, world)),
      channels: state.channels,
      fields: decodeControllerFields(state, CHARACTER_TYPE_NAME, world),
    };
    return true;
  }
}

function haveEqualUnits(first: readonly Item[], second: readonly Item[]): boolean {
  return first === second ||
    (first.length === second.length && first.every(({ id, quantity }, index) => id === second[index]?.id && quantity === second[index].quantity));
}

export class Inspector {
  /** Undefined until the first answer for the holder. */
  inspection?: Inspection;
  readonly #sendRequest: (request: Request) => void;
  #holder = 0n;
  #request = 0n;
  #contents = new ItemList(false);
  #inventory: readonly Item[] = [];
  /** From a request until its first answer. */
  #isResetPending = false;

  constructor(sendRequest: (request: Request) => void) {
    this.#sendRequest = sendRequest;
  }

  selectHolder(holder: ObjectId): void {
    this.#holder = holder;
    this.inspection = undefined;
    this.#requestContents();
  }

  resendRequest(): void {
    if (this.#holder && this.inspection?.isAccessible !== false) this.#requestContents();
  }

  /** Returns the inspection if it is new. */
  applyFrame(frame: proto.Frame, world: World, inventory = this.#inventory): Inspection | undefined {
    const change = frame.inspectionChange;
    const { definition } = frame; // A welcome is followed by a new answer.
    const isAnswer = this.#holder !== 0n && change?.request === this.#request;
    const previous = this.inspection;
    const hasInventoryChanged = !haveEqualUnits(this.#inventory, inventory);
    this.#inventory = inventory;
    if (!isAnswer && !((definition ?? frame.welcome ?? hasInventoryChanged) && previous?.isAccessible)) return undefined;
    // The contents are still those from the former gateway.
    if (this.#isResetPending) this.#contents.isComplete = false;
    if (isAnswer && this.#isResetPending) {
      this.#contents = new ItemList(false);
      this.#isResetPending = false;
    }
    if (definition) this.#contents.refreshDetails(world);
    if (isAnswer) this.#contents.applyChanges(change.contents, world);
    const isAccessible = !isAnswer || change.isAccessible;
    // Either list can be the older one. #contents keeps the item, since the gateway sends only differences.
    const ownIds = new Set(inventory.map(({ id }) => id));
    const contents = isAccessible ? this.#contents.listItems().filter(({ id }) => !ownIds.has(id)) : [];
    const { isComplete } = this.#contents;
    if (!isAnswer && !definition && previous?.isComplete === isComplete && haveEqualUnits(previous.contents, contents)) return undefined;
    this.inspection = { holder: this.#holder, isAccessible, contents, isComplete };
    return this.inspection;
  }

  #requestContents(): void {
    this.#isResetPending = true;
    this.#sendRequest({
      case: "inspect",
      value: { request: ++this.#request, holder: this.#holder },
    });
  }
}
