// The chat box: local chat, channels, scripts' events and /commands.
import type { ActionResult, Client, GameEvent } from "@nimbara/client";
import type { ActionSender } from "./action_sender.js";
import { describeRefusal, formatValue, getName, getTextColor } from "./appearance.js";
import { parseArguments } from "./commands.js";
import { createElement, getElement, type Tone } from "./dom.js";
import { findNearest } from "./interactions.js";
import { addShortcutListener } from "./keyboard.js";
import type { Scene } from "./graphics/scene.js";

const MAX_MESSAGE_COUNT = 200;
const HELP_LINES = [
  "/me TEXT: an emote",
  "/join CHANNEL, /leave CHANNEL, /to CHANNEL TEXT",
  "/ACTION name=value …: an action of the world's scripts. Its target is the object that you have clicked, or the nearest one.",
  "Shift runs, and Space jumps. Dragging turns the camera, and the mouse wheel zooms.",
];

function addMessage(tone: Tone, ...children: (Node | string)[]): void {
  const messages = getElement("messages");
  messages.append(createElement("li", tone, ...children));
  if (messages.childElementCount > MAX_MESSAGE_COUNT) messages.firstElementChild?.remove();
  messages.scrollTop = messages.scrollHeight;
}

export class Chat {
  readonly #client: Client;
  readonly #scene: Scene;
  readonly #actionSender: ActionSender;

  constructor(client: Client, scene: Scene, actionSender: ActionSender) {
    this.#client = client;
    this.#scene = scene;
    this.#actionSender = actionSender;
    const input = getElement<HTMLInputElement>("chat-input");
    addShortcutListener((name, event) => {
      if (name === "Enter") event.preventDefault();
      if (name === "Enter" || name === "/") input.focus();
    });
    getElement("chat-form").addEventListener("submit", () => {
      const line = input.value.trim();
      input.value = "";
      input.blur();
      if (!line) return;
      this.#submitLine(line).catch((error: Error) => addMessage("failure", `${line}: ${error.message}`));
    });
    client.on("event", (event) => this.showEvent(event));
    client.on("eventGap", () => addMessage("muted", "Some messages may be missing."));
    addMessage("muted", "Buy something, then press K and see that you still have it.");
    if (scene.failure) addMessage("failure", scene.failure);
  }

  async #submitLine(line: string): Promise<void> {
    const [, command, rest = ""] = /^\/(\S+)\s*(.*)$/.exec(line) ?? [];
    if (command === "help") return HELP_LINES.forEach((text) => addMessage("muted", text));
    const result = await this.#actionSender.sendAction({ label: line, send: () => this.#sendLine(line, command, rest) });
    if (command === "join" && result.code === "not_permitted") {
      throw new Error("No open channel has this name");
    }
    if (!result.isOk) addMessage("failure", `${line}: ${describeRefusal(result)}`);
    else if (command && command !== "me" && command !== "to") {
      addMessage("muted", `/${command}: ${formatValue(result.detail ?? "done")}`);
    }
  }

  #sendLine(line: string, command: string | undefined, rest: string): Promise<ActionResult> {
    const client = this.#client;
    const { actions } = client;
    if (command === undefined || command === "me") return actions.chat(line);
    if (command === "join") return actions.joinChannel(rest);
    if (command === "leave") {
      if (!client.privateState.channels.includes(rest)) throw new Error("You are in no such channel");
      return actions.leaveChannel(rest);
    }
    if (command === "to") {
      const [channel, ...words] = rest.split(" ");
      return actions.chat(words.join(" "), channel);
    }
    const target =
      this.#scene.selected ??
      findNearest(client, "prop", "player_character", "player_vehicle", "shop", "container", "door");
    return actions.call(command, parseArguments(rest), target);
  }

  showEvent({ name, actor, payload, channel }: GameEvent): void {
    if (name === "movement_violation") return; // The correction has moved the character.
    const prefix = channel ? `[${channel}] ` : "";
    const fields = typeof payload === "object" && !Array.isArray(payload) ? payload : null;
    if (name !== "chat" || !fields) {
      addMessage("muted", `${prefix}${name}: ${formatValue(fields?.text ?? payload)}`);
      return;
    }
    const speaker = this.#client.objects.get(actor);
    const speakerName = speaker ? getName(speaker) : formatValue(fields.name || "Someone");
    const label = createElement("b", "", speaker === this.#client.self ? "You" : speakerName);
    label.style.color = getTextColor(speakerName);
    const text = formatValue(fields.text ?? "");
    addMessage("", prefix, label, fields.is_emote ? ` * ${text}` : `: ${text}`);
    if (!channel) this.#scene.labels.showBubble(actor, fields.is_emote ? `* ${text} *` : text);
  }
}
