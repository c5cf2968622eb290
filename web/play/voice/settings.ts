// The player's voice settings, which the browser keeps.
import type { ObjectId } from "@nimbara/client";

const STORAGE_KEY = "nimbara-voice";
const MAX_PLAYER_COUNT = 256; // As many as a voice server ignores. The oldest entry gives way.

export interface PlayerSettings {
  name: string;
  volume: number;
  isMuted: boolean;
}

interface Values {
  isVoiceActivated: boolean;
  deviceId: string;
  /** In dBFS. */
  threshold: number;
  radioChannel: string;
  players: [id: string, settings: PlayerSettings][];
}

function loadValues(): Values {
  const defaults = { isVoiceActivated: false, deviceId: "", threshold: -45, radioChannel: "", players: [] };
  try {
    return { ...defaults, ...(JSON.parse(localStorage.getItem(STORAGE_KEY) ?? "{}") as Partial<Values>) };
  } catch {
    return defaults; // The browser blocks storage.
  }
}

export class VoiceSettings {
  values: Readonly<Values> = loadValues();
  readonly players = new Map(this.values.players.map(([id, settings]) => [BigInt(id), settings]));

  changeValues(changes: Partial<Values>): void {
    this.values = { ...this.values, ...changes };
    try {
      localStorage.setItem(STORAGE_KEY, JSON.stringify(this.values));
    } catch {
      // The settings then last until a reload.
    }
  }

  changePlayer(id: ObjectId, settings: PlayerSettings): void {
    this.players.delete(id);
    if (settings.isMuted || settings.volume !== 1) this.players.set(id, settings);
    for (const oldId of [...this.players.keys()].slice(0, -MAX_PLAYER_COUNT)) this.players.delete(oldId);
    this.changeValues({ players: [...this.players].map(([playerId, values]) => [String(playerId), values]) });
  }
}
