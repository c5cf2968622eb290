// The interactions "door", "lock" and "respawn".
import type { WorldObject } from "@nimbara/client";
import type { Game } from "@nimbara/client/game";
import { sendObjectAction } from "./item_rows.js";

const RESPAWN_DELAY_S = 30;

export async function toggleLock(game: Game, object: WorldObject): Promise<void> {
  const { lock, unlock } = game.client.actions;
  const [send, verb] = object.isLocked ? [unlock, "Unlock"] : [lock, "Lock"];
  await sendObjectAction(game, verb, object, () => send(object));
  game.showToast(`${verb}ed: ${game.getName(object)}`);
}

function addRespawn(game: Game): void {
  const { client } = game;
  let respawnTime = 0; // It stays unknown if the character had no health at the login.
  game.on("change", (object, previous) => {
    if (object === client.self && object.health === 0 && previous.health > 0) respawnTime = performance.now() + 1000 * RESPAWN_DELAY_S;
  });
  const refusalTexts = { rate_limited: `Possible only ${RESPAWN_DELAY_S} s after you went down` };
  game.addInteraction({
    id: "respawn",
    key: "R",
    allowsIncapacitated: true,
    findOffer() {
      if (client.self.health > 0) return undefined;
      const remainingSeconds = Math.ceil((respawnTime - performance.now()) / 1000);
      return {
        label: remainingSeconds > 0 ? `Respawn in ${remainingSeconds} s` : "Respawn",
        run: () => game.sendAction({ label: "Respawn", refusalTexts, send: client.actions.respawn }),
      };
    },
  });
}

export function addInteractions(game: Game): void {
  const { enter, toggleDoor } = game.client.actions;
  game.addInteraction({
    id: "door",
    key: "E",
    findOffer() {
      const door = game.findNearest(({ kind, destination }) => kind === "door" || (kind === "prop" && destination !== undefined));
      if (!door) return undefined;
      const [verb, send] = door.destination ? ["Enter", enter] : [door.isOpen ? "Close" : "Open", toggleDoor];
      return { label: `${verb}: ${game.getName(door)}`, run: () => sendObjectAction(game, verb, door, () => send(door)) };
    },
  });
  game.addInteraction({
    id: "lock",
    key: "L",
    findOffer() {
      const lockable = game.findNearest(({ lockName }) => lockName !== "");
      return lockable && { label: lockable.isLocked ? "Unlock" : "Lock", run: () => toggleLock(game, lockable) };
    },
  });
  addRespawn(game);
}
