// The panels "voice" and "voice-settings", and the keys for talking.
import type { ObjectId, VoiceMode } from "@nimbara/client";
import type { Game, View } from "@nimbara/client/game";
import { isGameKey } from "../keyboard.js";
import type { TalkButton, VoiceChat } from "./voice_chat.js";

const BUTTONS_BY_KEY_CODE = new Map<string, TalkButton>([["KeyN", "nearby"], ["KeyB", "radio"]]);
const MODE_LABELS = { whisper: "Whisper", talk: "Normal", shout: "Shout" };
const NEXT_MODES: Record<VoiceMode, VoiceMode> = { whisper: "talk", talk: "shout", shout: "whisper" };
const MIN_LEVEL = -70; // In dBFS.

function getInputValue(event: Event): string {
  return (event.target as HTMLInputElement).value;
}

// A focused input would get the keys for moving and talking.
function releaseFocus(event: Event): void {
  (event.target as HTMLElement).blur();
}

function getSpeakerName(game: Game, chat: VoiceChat, id: ObjectId): string {
  const object = game.client.objects.get(id);
  return object ? game.getName(object) : (chat.settings.players.get(id)?.name ?? `Someone on ${chat.recentSpeakers.get(id)?.channel || "voice"}`);
}

function describeStatus(game: Game, chat: VoiceChat): { text: string; tone: string } {
  const { voice, microphone } = chat;
  if (!voice.server) return { text: voice.failure ? "Voice is unavailable" : "Connecting…", tone: voice.failure ? "failure" : "muted" };
  if (chat.isSoundBlocked) return { text: game.isTouchScreen ? "Tap to hear voices" : "Press a key to hear voices", tone: "muted" };
  const names = [...chat.recentSpeakers.keys()].filter((id) => chat.isSpeaking(id)).map((id) => getSpeakerName(game, chat, id));
  if (voice.isMuted && (names.length === 0 || chat.heldButtons.size > 0)) return { text: "You are muted", tone: "failure" };
  if (microphone.failure && (names.length === 0 || chat.heldButtons.size > 0)) return { text: `No microphone: ${microphone.failure}`, tone: "failure" };
  if (names.length > 0) return { text: names.join(", "), tone: "speaking" };
  return { text: voice.channels.some((channel) => channel.startsWith("call:")) ? "In a call" : "Nobody is speaking", tone: "muted" };
}

function renderControls(game: Game, chat: VoiceChat): View {
  const h = game.createElement;
  const renderButton = (button: TalkButton, key: string, label: string) => {
    const release = () => chat.heldButtons.delete(button);
    const isActive = chat.isSpeaking(game.client.self.id) && (button === "radio") === chat.heldButtons.has("radio");
    return h("button", {
      id: `voice-${button}`, class: isActive ? "talk speaking" : "talk", title: `Hold ${key}`,
      onPointerDown: () => chat.pressButton(button), onPointerUp: release, onPointerLeave: release, onPointerCancel: release,
      onContextMenu: (event: Event) => event.preventDefault(),
    }, h("kbd", null, key), label);
  };
  const { text, tone } = describeStatus(game, chat);
  return [
    h("div", { class: "row" },
      renderButton("nearby", "N", "Talk"),
      chat.radioChannel !== undefined && renderButton("radio", "B", "Radio"),
      h("button", { id: "voice-mode", title: "M changes how far your voice carries", onClick: () => (chat.mode = NEXT_MODES[chat.mode]) }, MODE_LABELS[chat.mode]),
      h("button", { "aria-label": "Voice settings", onClick: () => game.openPanel("voice-settings") }, "…")),
    h("p", { id: "voice-status", class: tone, title: chat.voice.failure }, text),
  ];
}

function renderPlayer(game: Game, chat: VoiceChat, id: ObjectId): View {
  const h = game.createElement;
  const player = { volume: 1, isMuted: false, ...chat.settings.players.get(id), name: getSpeakerName(game, chat, id) };
  return h("li", { key: String(id), class: "row" },
    h("span", { class: chat.isSpeaking(id) ? "name speaking" : "name" }, player.name),
    h("input", {
      type: "range", min: 0, max: 2, step: 0.1, value: player.volume, "aria-label": `Volume of ${player.name}`, onPointerUp: releaseFocus,
      onInput: (event: Event) => chat.changePlayer(id, { ...player, volume: Number(getInputValue(event)) }),
    }),
    h("button", { class: player.isMuted ? "danger" : "", onClick: () => chat.changePlayer(id, { ...player, isMuted: !player.isMuted }) }, player.isMuted ? "Unmute" : "Mute"));
}

function renderSettings(game: Game, chat: VoiceChat): View {
  const h = game.createElement;
  const { microphone, settings } = chat;
  const renderChoice = (label: string, value: string, options: string[][], select: (value: string) => void) =>
    h("label", { class: "row" }, h("span", null, label),
      h("select", { value, onChange: (event: Event) => (select(getInputValue(event)), releaseFocus(event)) }, options.map(([key, text]) => h("option", { key, value: key }, text))));
  const devices = microphone.devices.filter(({ deviceId }) => deviceId !== "default").map(({ deviceId, label }) => [deviceId, label]);
  const playerIds = [...new Set([...chat.recentSpeakers.keys(), ...settings.players.keys()])].sort((first, second) => (first < second ? -1 : 1));
  return [
    renderChoice("Transmit", settings.values.isVoiceActivated ? "activation" : "push", [["push", "Push to talk"], ["activation", "Voice activation"]], (value) => {
      settings.changeValues({ isVoiceActivated: value === "activation" });
      if (value === "activation" && microphone.state === "closed") chat.openMicrophone();
    }),
    renderChoice("Microphone", devices.some(([id]) => id === settings.values.deviceId) ? settings.values.deviceId : "", [["", "Default"], ...devices], (deviceId) => {
      settings.changeValues({ deviceId });
      chat.openMicrophone();
    }),
    h("div", { class: "row" }, h("span", null, "Level"),
      microphone.state === "open"
        ? h("meter", { "aria-label": "Level", min: MIN_LEVEL, max: 0, value: Math.max(MIN_LEVEL, microphone.level) })
        : h("button", { disabled: microphone.state === "opening", onClick: () => chat.openMicrophone() }, "Turn on the microphone")),
    settings.values.isVoiceActivated && h("label", { class: "row" }, h("span", null, "Threshold"),
      h("input", {
        type: "range", min: MIN_LEVEL, max: 0, value: settings.values.threshold, onPointerUp: releaseFocus,
        onInput: (event: Event) => settings.changeValues({ threshold: Number(getInputValue(event)) }),
      })),
    microphone.failure && h("p", { class: "failure" }, `No microphone: ${microphone.failure}. You can still listen.`),
    chat.radioChannels.length > 1 &&
      renderChoice("Radio", chat.radioChannel ?? "", chat.radioChannels.map((channel) => [channel, channel]), (radioChannel) => settings.changeValues({ radioChannel })),
    playerIds.length > 0 ? h("ul", { id: "voice-players" }, playerIds.map((id) => renderPlayer(game, chat, id))) : h("p", { class: "muted" }, "Players appear here once you have heard them."),
  ];
}

export function addVoicePanels(game: Game, chat: VoiceChat): void {
  addEventListener("keydown", (event) => {
    const button = BUTTONS_BY_KEY_CODE.get(event.code);
    if (button && isGameKey(event) && !event.repeat) chat.pressButton(button);
  });
  addEventListener("keyup", ({ code }) => {
    const button = BUTTONS_BY_KEY_CODE.get(code);
    if (button) chat.heldButtons.delete(button);
  });
  addEventListener("blur", () => chat.heldButtons.clear()); // The page would miss the key's release.
  game.addKey("M", () => (chat.mode = NEXT_MODES[chat.mode]));
  game.addPanel({ id: "voice", area: "left", order: 95, render: () => renderControls(game, chat) });
  game.addPanel({ id: "voice-settings", title: "Voice", onOpen: () => void chat.microphone.listDevices(), render: () => renderSettings(game, chat) });
}
