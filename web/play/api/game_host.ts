// Implements the Game of sdk/typescript/src/game.ts, for the stock panels and the world's scripts alike.
import type { Client, Details, GameEvent, ObjectId, Reference } from "@nimbara/client";
import type { Game, Interaction, Panel, View } from "@nimbara/client/game";
import { h } from "preact";
import type { ActionSender } from "../action_sender.js";
import { describeFields, formatCash, formatIdentifier, getName } from "../appearance.js";
import type { ClientFiles } from "../client_files.js";
import { IS_TOUCH_SCREEN, showPrompt, showToast } from "../dom.js";
import { runGuarded } from "../file_errors.js";
import type { Scene } from "../graphics/scene.js";
import { findNearest } from "../reach.js";
import type { Sounds } from "../sounds.js";
import { getTextColor } from "../stock/text_color.js";
import { Commands } from "./commands.js";
import { checkInteraction, Interactions } from "./interactions.js";
import { checkPanel, Panels } from "./panels.js";
import { Registry, type Scope } from "./registry.js";

export interface PageParts {
  client: Client;
  actionSender: ActionSender;
  files: ClientFiles;
  scene: Scene;
  sounds: Sounds;
}

function getId(reference: Reference): ObjectId {
  return typeof reference === "object" ? reference.id : reference;
}

function createIcon({ client, files }: PageParts, item: Details & { id: ObjectId }): View {
  const path = client.world.types.get(item.typeName)?.appearance.iconPath ?? "";
  if (files.manifest.fileHashes.has(path)) return h("img", { class: "icon", alt: "", src: files.getUrl(path) });
  const name = getName(item);
  return h("span", { class: "icon", style: { background: getTextColor(name) } }, [...name][0]);
}

export class GameHost {
  readonly commands: Commands;
  readonly #parts: PageParts;
  readonly #panels = new Panels();
  readonly #interactions: Interactions;
  readonly #updateListeners = new Registry<() => void>("listener");
  readonly #eventListeners = new Registry<(event: GameEvent) => unknown>("listener");
  #listenerCount = 0;

  constructor(parts: PageParts) {
    this.#parts = parts;
    this.#interactions = new Interactions(parts.client);
    this.commands = new Commands(parts.client, parts.actionSender, () => parts.scene.selected);
  }

  dispatchEvent(event: GameEvent): void {
    for (const { scope, value } of this.#eventListeners.listEntries()) runGuarded(scope.path, () => value(event));
  }

  renderInterface(): void {
    for (const entry of this.#updateListeners.listEntries()) this.#updateListeners.runOrRemove(entry, entry.value);
    this.#panels.renderPanels();
    this.#interactions.renderHints();
  }

  /** Everything that is added through the result ends with `scope.signal`. */
  createGame(scope: Scope): Game {
    const { client, actionSender, files, scene, sounds } = this.#parts;
    const [commands, panels, interactions] = [this.commands, this.#panels, this.#interactions];
    const addPanel = (panel: Panel) => panels.registry.addEntry(panel.id, checkPanel(panel), scope);
    const addInteraction = (interaction: Interaction) => interactions.registry.addEntry(interaction.id, checkInteraction(interaction), scope);
    const createListenerId = () => String(++this.#listenerCount);
    const prompts = new Map<string, HTMLElement>(); // By id.
    scope.signal.addEventListener("abort", () => prompts.forEach((prompt) => prompt.remove()));
    return {
      client,
      signal: scope.signal,
      isTouchScreen: IS_TOUCH_SCREEN,
      get fields() {
        return { ...client.self.fields, ...client.privateState.fields };
      },
      get holder() {
        return client.inspection?.isAccessible ? client.objects.get(client.inspection.holder) : undefined;
      },
      get selected() {
        return scene.selected;
      },
      get chatLines() {
        return commands.lines;
      },
      findNearest: (isMatch) => findNearest(client, isMatch),

      addPanel,
      changePanel: (id, changes) => addPanel({ ...panels.registry.getEntry(id).value, render: (renderReplaced) => renderReplaced(), ...changes }),
      openPanel: (id) => panels.openWindow(id),
      closePanel: () => panels.closeWindow(),
      addInteraction,
      changeInteraction: (id, changes) => addInteraction({ ...interactions.registry.getEntry(id).value, ...changes }),
      addKey: (key, run, label = "") =>
        addInteraction({ id: `key-${key}`, key, allowsIncapacitated: true, findOffer: () => ({ label: IS_TOUCH_SCREEN ? label : "", run }) }),
      addCommand: (command) => commands.registry.addEntry(command.name, command, scope),

      on(name, listener) {
        if (scope.signal.aborted) return;
        scope.signal.addEventListener("abort", client.on(name, (...values) => runGuarded(scope.path, () => listener(...values))));
      },
      onEvent: (name, listener) =>
        this.#eventListeners.addEntry(createListenerId(), (event) => [event.name, "*"].includes(name) && listener(event.payload as never, event), scope),
      onUpdate: (listener) => this.#updateListeners.addEntry(createListenerId(), listener, scope),

      async callAction(name, values, target) {
        const subject = JSON.stringify([values, target && getId(target)], (_, value: unknown) => (typeof value === "bigint" || value instanceof BigInt ? `#${value.toString()}` : value));
        const { detail } = await actionSender.sendAction({ label: formatIdentifier(name), subject, send: () => client.actions.call(name, values, target) });
        return detail as never;
      },
      sendAction: (action) => actionSender.sendAction(action),
      submitLine: (line) => commands.submitLine(line),
      leaveCharacter: () => void client.logout().then(() => location.reload()),

      createElement: h as Game["createElement"],
      createIcon: (item) => createIcon(this.#parts, item),
      addChatLine: (content, tone) => commands.addLine(content, tone),
      showToast,
      showPrompt(id, text, buttons) {
        if (scope.signal.aborted) return;
        prompts.set(id, showPrompt(id, text, Object.fromEntries(Object.entries(buttons).map(([label, run]) => [label, () => runGuarded(scope.path, run)]))));
      },
      showBubble: (object, text) => scene.labels.showBubble(getId(object), text),
      playSound: (path, position) => sounds.playSound(path, position),
      getFileUrl: (path) => files.getUrl(path),

      getName,
      formatCash,
      describeFields: (object) => describeFields(object, client.world),
    };
  }
}
