// The chat's lines, and what a typed line does.
import type { Client, WorldObject } from "@nimbara/client";
import type { ChatLine, Command, Game, Tone, View } from "@nimbara/client/game";
import type { ActionSender } from "../action_sender.js";
import { formatValue } from "../appearance.js";
import { findNearest } from "../reach.js";
import { parseArguments } from "./command_arguments.js";
import { Registry } from "./registry.js";

const MAX_LINE_COUNT = 200;
const TARGET_KINDS = ["prop", "player_character", "player_vehicle", "shop", "container", "door"];

export class Commands {
  readonly registry = new Registry<Command>("command");
  lines: readonly ChatLine[] = [];
  readonly #client: Client;
  readonly #actionSender: ActionSender;
  readonly #getSelected: () => WorldObject | undefined;

  constructor(client: Client, actionSender: ActionSender, getSelected: () => WorldObject | undefined) {
    this.#client = client;
    this.#actionSender = actionSender;
    this.#getSelected = getSelected;
  }

  addLine(content: View, tone: Tone = ""): void {
    this.lines = [...this.lines.slice(1 - MAX_LINE_COUNT), { id: (this.lines.at(-1)?.id ?? 0) + 1, content, tone }];
  }

  /** Adds the interaction "command", which names the target of a command without `isTarget`. */
  addHint(game: Game): void {
    game.addInteraction({
      id: "command",
      key: "/",
      findOffer: () => {
        const target = this.#findTarget();
        const isNotable = target && (target === this.#getSelected() || (target.kind === "prop" && !target.destination));
        return isNotable ? { label: `Command for: ${game.getName(target)}` } : undefined;
      },
    });
  }

  #findTarget(isTarget?: Command["isTarget"]): WorldObject | undefined {
    const selected = this.#getSelected();
    if (selected && (isTarget?.(selected) ?? true)) return selected;
    return findNearest(this.#client, isTarget ?? (({ kind }) => TARGET_KINDS.includes(kind)));
  }

  submitLine(line: string): void {
    const [, name, text = ""] = /^\/(\S+)\s*(.*)$/s.exec(line) ?? [];
    const entry = name === undefined ? undefined : this.registry.findEntry(name);
    this.#runLine(line, name, text, entry?.value).catch((error: unknown) => {
      const isFault = error instanceof TypeError || error instanceof ReferenceError;
      const source = isFault && entry ? ` (in ${entry.scope.path})` : "";
      this.addLine(`${line}: ${error instanceof Error ? error.message : String(error)}${source}`, "failure");
    });
  }

  async #runLine(line: string, name: string | undefined, text: string, command?: Command): Promise<unknown> {
    const { actions, world } = this.#client;
    if (name === undefined) return this.#actionSender.sendAction({ label: line, send: () => actions.chat(line) });
    if (command?.run) return command.run(text);
    if (name === "help") return this.registry.listEntries().forEach(({ value: { help } }) => help && this.addLine(help, "muted"));
    const values = parseArguments(text);
    // The city checks the reach of any target, also of one that the action would ignore.
    const target = world.content.untargetedActions.includes(name) ? undefined : this.#findTarget(command?.isTarget);
    const { detail } = await this.#actionSender.sendAction({ label: line, send: () => actions.call(name, values, target) });
    return this.addLine(`/${name}: ${formatValue(detail ?? "done")}`, "muted");
  }
}
