// Decodes the view sections of a connection's frames. docs/reference/protocol.md has the format.
import { applyChanges, BLOCK_ELEMENT_COUNT, type ObjectState, RowReader } from "./rows.js";
import type { ObjectId } from "./values.js";

const MAX_TILE_COUNT = 2 ** 18;
const MAX_ELEMENT_COUNT = 2 ** 22;
const Section = { TILE_UPDATE: 0, NEAR_ROWS: 1, RECORD: 2, REMOVAL: 3, VIEWPOINT: 4, OWN_GROUP: 5, OWN_ROWS: 6, DETACHMENT: 7 };
const Edit = { REMOVAL: 0, RECORD: 1, ROW: 2 };

/** The base of each element: its state at the latest tile update, whether or not it is in range. */
type Tile = (ObjectState | undefined)[];

export interface DecodedChanges {
  removals: ObjectId[];
  /** One may repeat the previous state of its object. */
  states: ObjectState[];
}

function getBase(tile: Tile, element: number): ObjectState {
  const base = tile[element];
  if (!base) throw new Error(`element ${element} is unused`);
  return base;
}

/** In quanta of 1/4096 m. The maxima are excluded. */
export interface Area {
  minX: number;
  minY: number;
  maxX: number;
  maxY: number;
}

const QUANTA_PER_UNIT = 128;

/** Each welcome needs a new one. */
export class ViewDecoder {
  readonly #tiles = new Map<number, Tile>();
  readonly #shownStates = new Map<ObjectId, ObjectState>();
  // Objects of the previous connection's view for which this one has had no record.
  readonly #retainedStates = new Set<ObjectState>();
  readonly #previousStates: ObjectState[]; // Until the first frame.
  #elementCount = 0;
  #ownGroup: ObjectState[] = [];
  #ownIds = new Set<ObjectId>();
  #viewpoint = { x: 0, y: 0, z: 0, mid: { entry: 0, exit: 0 }, far: { entry: 0, exit: 0 } };
  // The states of the frame that is being decoded.
  #states: ObjectState[] = [];
  #packedRowCount = 0; // One may take a bit, so the limit of a message's size does not bound the memory.
  #hasNewViewpoint = false;
  readonly #leavingIds = new Set<ObjectId>();
  readonly #enteredIds = new Set<ObjectId>(); // They have entered a tile, and may leave another.

  /** `previous` is the decoder of the previous connection. */
  constructor(previous?: ViewDecoder) {
    this.#previousStates = previous ? [...previous.#shownStates.values()] : [];
  }

  /** Throws if `view` is malformed. `withheldAreas` are those of the frame. */
  decodeFrame(view: Uint8Array, withheldAreas: readonly Area[] = []): DecodedChanges {
    this.#states = [];
    this.#packedRowCount = 0;
    for (const reader = new RowReader(view); reader.hasBytes();) {
      const header = reader.readNumber();
      const section = reader.readPart();
      this.#applySection(header % 8, this.#openTile(Math.floor(header / 8)), section);
      if (section.hasBytes()) throw new Error(`a view section of type ${header % 8} is too long`);
    }
    if (this.#hasNewViewpoint) this.#checkDistances();
    this.#updateRetainedStates(withheldAreas);
    for (const id of this.#ownIds) this.#leavingIds.delete(id);
    const removals = [...this.#leavingIds].filter((id) => this.#shownStates.delete(id));
    if (removals.length > 0 && this.#states.some(({ details }) => this.#leavingIds.has(details.id))) {
      throw new Error("a frame both updates and removes an object");
    }
    this.#hasNewViewpoint = false;
    this.#leavingIds.clear();
    this.#enteredIds.clear();
    return { removals, states: this.#states };
  }

  #openTile(number: number): Tile {
    if (number >= MAX_TILE_COUNT) throw new Error(`tile number ${number} exceeds the limit`);
    const tile = this.#tiles.get(number) ?? [];
    this.#tiles.set(number, tile);
    return tile;
  }

  #applySection(type: number, tile: Tile, reader: RowReader): void {
    switch (type) {
      case Section.TILE_UPDATE:
        this.#applyTileUpdate(tile, reader);
        break;
      case Section.NEAR_ROWS:
        while (reader.hasBytes()) this.#showState(reader.readRow(getBase(tile, reader.readNumber())));
        break;
      case Section.RECORD:
        this.#showState(reader.readRecord());
        break;
      case Section.REMOVAL:
        this.#leavingIds.add(reader.readId());
        break;
      case Section.VIEWPOINT: {
        const readTier = () => ({ entry: reader.readNumber(), exit: reader.readNumber() });
        this.#viewpoint = { x: reader.sint32(), y: reader.sint32(), z: reader.sint32(), mid: readTier(), far: readTier() };
        this.#hasNewViewpoint = true;
        break;
      }
      case Section.OWN_GROUP:
        this.#ownGroup = [];
        while (reader.hasBytes()) this.#ownGroup.push(reader.readRecord());
        this.#ownIds = new Set(this.#ownGroup.map(({ details }) => details.id));
        for (const member of this.#ownGroup) this.#showState(member);
        break;
      case Section.OWN_ROWS:
        while (reader.hasBytes()) {
          const index = reader.readNumber();
          this.#showState((this.#ownGroup[index] = reader.readRow(getBase(this.#ownGroup, index))));
        }
        break;
      case Section.DETACHMENT:
        while (reader.hasBytes()) {
          const element = reader.readNumber();
          getBase(tile, element);
          tile[element] = undefined;
        }
        break;
    }
  }

  #applyTileUpdate(tile: Tile, reader: RowReader): void {
    const elementCount = reader.readNumber();
    this.#elementCount += elementCount - tile.length;
    if (this.#elementCount > MAX_ELEMENT_COUNT) throw new Error(`a view has more than ${MAX_ELEMENT_COUNT} elements`);
    for (let element = elementCount; element < tile.length; ++element) this.#clearElement(tile, element);
    tile.length = elementCount;
    for (let editCount = reader.readNumber(); editCount > 0; --editCount) this.#applyEdit(tile, reader);
    for (let first = 0; reader.hasBytes(); first += BLOCK_ELEMENT_COUNT) {
      if (first >= tile.length) throw new Error(`a block starts at element ${first} of ${tile.length}`);
      for (const [offset, changes] of reader.readBlock()) {
        if (++this.#packedRowCount > MAX_ELEMENT_COUNT) throw new Error(`a frame has more than ${MAX_ELEMENT_COUNT} packed rows`);
        this.#showState((tile[first + offset] = applyChanges(getBase(tile, first + offset), changes)));
      }
    }
  }

  #applyEdit(tile: Tile, reader: RowReader): void {
    const header = reader.readNumber();
    const element = Math.floor(header / 4);
    if (element >= tile.length) throw new Error(`an edit has element ${element} of ${tile.length}`);
    switch (header % 4) {
      case Edit.REMOVAL:
        getBase(tile, element);
        this.#clearElement(tile, element);
        break;
      case Edit.RECORD: {
        this.#clearElement(tile, element);
        const state = reader.readRecord();
        this.#enteredIds.add(state.details.id);
        this.#showState((tile[element] = state));
        break;
      }
      case Edit.ROW:
        this.#showState((tile[element] = reader.readRow(getBase(tile, element))));
        break;
      default:
        throw new Error(`edit type ${header % 4} is unknown`);
    }
  }

  #clearElement(tile: Tile, element: number): void {
    const id = tile[element]?.details.id;
    if (id === undefined) return;
    if (!this.#enteredIds.has(id)) this.#leavingIds.add(id);
    tile[element] = undefined;
  }

  #isInRange({ x, y, z, details }: ObjectState, radius: "entry" | "exit"): boolean {
    const viewpoint = this.#viewpoint;
    const limit = (details.hasFarTier ? viewpoint.far : viewpoint.mid)[radius];
    const squaredDistance = (x - viewpoint.x) ** 2 + (y - viewpoint.y) ** 2 + (z - viewpoint.z) ** 2;
    return squaredDistance <= limit ** 2 || this.#ownIds.has(details.id);
  }

  #showState(state: ObjectState): void {
    const { id } = state.details;
    const isShown = this.#shownStates.has(id);
    if (this.#isInRange(state, isShown ? "exit" : "entry")) {
      this.#leavingIds.delete(id);
      this.#shownStates.set(id, state);
      this.#states.push(state);
    } else if (isShown) {
      this.#leavingIds.add(id);
    }
  }

  #updateRetainedStates(areas: readonly Area[]): void {
    const previousStates = this.#previousStates.splice(0);
    if (areas.length === 0 && this.#retainedStates.size === 0) return;
    // A group's members are never shown from different times.
    const linkedIds = new Set(this.#states.flatMap(({ details }) => details.links));
    const updatedIds = new Set(this.#states.map(({ details }) => details.id));
    const isWithheld = ({ x, y, details }: ObjectState) => !linkedIds.has(details.id) && !details.links.some((id) => updatedIds.has(id)) &&
      areas.some(({ minX, minY, maxX, maxY }) =>
        x * QUANTA_PER_UNIT >= minX && x * QUANTA_PER_UNIT < maxX && y * QUANTA_PER_UNIT >= minY && y * QUANTA_PER_UNIT < maxY);
    for (const state of this.#retainedStates) {
      if (this.#shownStates.get(state.details.id) !== state) this.#retainedStates.delete(state);
      else if (!isWithheld(state)) this.#leavingIds.add(state.details.id);
    }
    for (const state of previousStates.filter((state) => !this.#shownStates.has(state.details.id) && isWithheld(state))) {
      this.#retainedStates.add(state);
      this.#showState(state);
    }
  }

  #checkDistances(): void {
    for (const [id, state] of this.#shownStates) if (!this.#isInRange(state, "exit")) this.#leavingIds.add(id);
    for (const tile of this.#tiles.values()) {
      for (const base of tile) if (base && !this.#shownStates.has(base.details.id)) this.#showState(base);
    }
  }
}
