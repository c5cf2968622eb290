// The API of a world's client scripts. docs/guides/client-scripts.md is the manual.
// This module has only types: the game page calls each script's default export with a Game.
import type { ActionResult, ResultCode } from "./action_queue.js";
import type { Reference } from "./actions.js";
import type { Client, ClientEvents, GameEvent } from "./client.js";
import type { Vector3 } from "./geometry.js";
import type { Details, WorldObject } from "./objects.js";
import type { Fields, Integer, ObjectId, Value } from "./values.js";

/** Text, a result of createElement, or a list of them. Booleans, null and undefined show nothing. */
export type View = object | string | number | boolean | null | undefined;

export type Tone = "good" | "failure" | "muted" | "";

export interface Panel {
  /** Also the id of its element. A panel with an existing id replaces that one. */
  id: string;
  /** A window, the default, is shown from openPanel on, and only one at a time. */
  area?: "left" | "right" | "window";
  /** Its position in a column, from the top; 50 by default. */
  order?: number;
  /** On a touch screen, a tap on the title collapses or expands a panel of a column. */
  title?: string | (() => string);
  /** While it returns false, the panel is hidden; a window closes. */
  isVisible?: () => boolean;
  /** Called when a window opens. */
  onOpen?: () => unknown;
  /** Called 20 times per second. `renderReplaced` renders the panel that this one has replaced. */
  render: (renderReplaced: () => View) => View;
}

/** What an interaction offers at the moment. Without `run` it is only a hint. */
export interface Offer {
  label: string;
  run?: () => unknown;
}

export interface Interaction {
  /** An interaction with an existing id replaces that one. */
  id: string;
  /** An upper-case letter, a digit or a KeyboardEvent.key. Of several offers, the latest added gets it. */
  key?: string;
  /** It is also offered to a character without health. */
  allowsIncapacitated?: boolean;
  /** Called 20 times per second. */
  findOffer: () => Offer | undefined;
}

/** A chat line that starts with a slash. */
export interface Command {
  name: string;
  /** Its line in /help. */
  help?: string;
  /** Selects the target: the clicked object if it matches, and otherwise the nearest match. */
  isTarget?: (object: WorldObject) => boolean;
  /** Replaces the call of the script action `name`. The chat shows the message of an Error. */
  run?: (text: string) => unknown;
}

export interface PlayerAction {
  /** Such as "Buy Coffee". It is shown while the action is pending, and with a refusal. */
  label: string;
  /** Distinguishes different actions with the same label. A pending one is not sent again. */
  subject?: string | bigint;
  /** Replaces the texts of these refusals. */
  refusalTexts?: Partial<Record<ResultCode, string>>;
  send: () => Promise<ActionResult>;
}

export interface ChatLine {
  id: number;
  content: View;
  tone: Tone;
}

/** The page undoes every addition and listener of a script when the client files change. */
export interface Game {
  /** The world, the objects in view, the inventory and the built-in actions. */
  readonly client: Omit<Client, "on" | "onEvent" | "watchObjects">;
  /** Aborted when the script is unloaded. Use it to end timers and DOM listeners. */
  readonly signal: AbortSignal;
  /** The public and controller fields of the own character. */
  readonly fields: Fields;
  /** The shop, container or trunk whose contents `client.inspection` has. */
  readonly holder: WorldObject | undefined;
  /** The object that the player has clicked. */
  readonly selected: WorldObject | undefined;
  readonly chatLines: readonly ChatLine[];
  readonly isTouchScreen: boolean;
  /** Returns the nearest other object in reach for which `isMatch` holds. */
  findNearest(isMatch: (object: WorldObject) => boolean): WorldObject | undefined;

  addPanel(panel: Panel): void;
  /** Replaces some properties of an existing panel. */
  changePanel(id: string, changes: Partial<Omit<Panel, "id">>): void;
  openPanel(id: string): void;
  /** Closes the open window. */
  closePanel(): void;
  addInteraction(interaction: Interaction): void;
  /** Replaces some properties of an existing interaction. */
  changeInteraction(id: string, changes: Partial<Omit<Interaction, "id">>): void;
  /** Like an interaction, but without a hint. A touch screen has a button for it if it has a `label`. */
  addKey(key: string, run: () => unknown, label?: string): void;
  addCommand(command: Command): void;

  /** Listens to the client, as in `game.on("privateState", ...)`. */
  on<Name extends Exclude<keyof ClientEvents, "event">>(name: Name, listener: (...values: ClientEvents[Name]) => unknown): void;
  /** Listens to the events of Lua scripts with `name`, or with "*" to all. `Payload` is the caller's assertion. */
  onEvent<Payload = Value>(name: string, listener: (payload: Payload, event: GameEvent) => unknown): void;
  /** Calls `listener` before each rendering of the panels. */
  onUpdate(listener: () => void): void;

  /** Runs an action of a Lua script, and resolves with its return value. It rejects like sendAction. */
  callAction<Result = Value>(name: string, values?: Value, target?: Reference): Promise<Result>;
  /**
   * Rejects with an Error that has the cause if the action is refused, or is not sent because the city
   * does not respond. Unless the script catches that, the page shows it to the player.
   */
  sendAction(action: PlayerAction): Promise<ActionResult>;
  /** Sends chat or runs a command, as if the player had typed `line`. */
  submitLine(line: string): void;
  /** Logs out, and returns to the choice of a character. */
  leaveCharacter(): void;

  /** As in Preact: `properties` has attributes, listeners such as onClick, and `key` for a row of a list. */
  createElement(this: void, tag: string, properties?: object | null, ...children: View[]): View;
  /** The icon of an item's type, or else the first letter of its name. */
  createIcon(item: Details & { id: ObjectId }): View;
  addChatLine(content: View, tone?: Tone): void;
  showToast(text: string, tone?: Tone): void;
  /** Shows `text` until a click on one of `buttons`. It replaces an earlier prompt with the same `id`. */
  showPrompt(id: string, text: string, buttons: Record<string, () => unknown>): void;
  /** Shows `text` above an object for 5 s. */
  showBubble(object: Reference, text: string): void;
  /** `path` is as in getFileUrl. A sound with a position fades within 40 m. */
  playSound(path: string, position?: Vector3): void;
  /** `path` is relative to the world directory, as in "client/logo.png". Throws if it is missing. */
  getFileUrl(path: string): string;

  getName(object: Details & { id: ObjectId }): string;
  formatCash(amount: Integer | bigint): string;
  /** Returns the label and the text of each field that has a `label` in the world's files and is not empty. */
  describeFields(object: Pick<Details, "typeName" | "fields">): [label: string, text: string][];
}
