// The panel "chat", the commands for emotes and channels, and the lines of events.
import type { ActionResult, Fields, GameEvent } from "@nimbara/client";
import type { Game, PlayerAction } from "@nimbara/client/game";
import { getTextColor } from "./text_color.js";

// An event without a text is only for scripts.
function showEvent(game: Game, { name, actor, payload, channel }: GameEvent): void {
  const { text, name: savedName, is_emote: isEmote } = (typeof payload === "object" ? (payload ?? {}) : { text: payload }) as Fields;
  if (typeof text !== "string") return;
  const prefix = channel ? `[${channel}] ` : "";
  if (name !== "chat") return game.addChatLine(prefix + text, "muted");
  const { objects, self } = game.client;
  const speakerName = game.getName(objects.get(actor) ?? { ...self, id: actor, name: typeof savedName === "string" && savedName ? savedName : "Someone" });
  const label = actor === self.id ? game.createElement("b", { class: "own" }, "You") : game.createElement("b", { style: { color: getTextColor(speakerName) } }, speakerName);
  game.addChatLine([prefix, label, isEmote ? ` * ${text}` : `: ${text}`]);
  if (!channel) game.showBubble(actor, isEmote ? `* ${text} *` : text);
}

function addCommands(game: Game): void {
  const { client } = game;
  const { actions } = client;
  const addCommand = (usage: string, effect: string, send: (text: string) => Promise<ActionResult>, refusalTexts?: PlayerAction["refusalTexts"]) => {
    const [name = "", ...parameters] = usage.split(" ");
    const run = async (text: string) => {
      if (text.split(" ").filter(Boolean).length < parameters.length) throw new Error(`Type /${usage}`);
      await game.sendAction({ label: `/${name} ${text}`, refusalTexts, send: () => send(text) });
      if (!parameters.includes("TEXT")) game.addChatLine(`/${name}: done`, "muted");
    };
    game.addCommand({ name, help: `/${usage}: ${effect}`, run });
  };
  addCommand("me TEXT", "an emote", (text) => actions.chat(`/me ${text}`));
  addCommand("join CHANNEL", "listen to a channel", actions.joinChannel, { not_permitted: "No open channel has this name" });
  addCommand("to CHANNEL TEXT", "talk on it", (text) => actions.chat(text.slice(text.indexOf(" ") + 1), text.split(" ")[0]));
  addCommand("leave CHANNEL", "stop listening", (channel) => {
    if (!client.privateState.channels.includes(channel)) throw new Error("You are in no such channel");
    return actions.leaveChannel(channel);
  });
}

function scrollToEnd(line: HTMLElement | null): void {
  line?.parentElement?.scrollTo(0, line.parentElement.scrollHeight);
}

export function addChat(game: Game): void {
  const h = game.createElement;
  const input: { current: HTMLInputElement | null } = { current: null };
  const submitInput = () => {
    if (!input.current) return;
    const line = input.current.value.trim();
    input.current.value = "";
    input.current.blur();
    if (line) game.submitLine(line);
  };
  game.addKey("Enter", () => input.current?.focus());
  game.addKey("/", () => {
    input.current?.focus();
    if (input.current) input.current.value += "/";
  });
  game.onEvent("*", (_, event) => showEvent(game, event));
  game.on("eventGap", () => game.addChatLine("Some messages may be missing.", "muted"));
  addCommands(game);
  const placeholder = game.isTouchScreen ? "Chat, or /help" : "Enter to chat, /help for commands";
  game.addPanel({
    id: "chat",
    area: "left",
    order: 90,
    render: () => [
      h("ol", { id: "messages", "aria-live": "polite" }, game.chatLines.map(({ id, content, tone }) => h("li", { key: id, class: tone, ref: scrollToEnd }, content))),
      h("form", { id: "chat-form", onSubmit: submitInput }, h("input", { id: "chat-input", ref: input, autocomplete: "off", enterkeyhint: "send", "aria-label": "Chat", placeholder })),
    ],
  });
}
