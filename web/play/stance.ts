// The page's use of postures: the first byte of the animation state is an index into STANCES.
import type { Client, Posture } from "@nimbara/client";
import type { Game } from "@nimbara/client/game";
import type { Avatar } from "./physics/avatar.js";

const STANCES = ["standing", "crouching", "handsUp", "aiming"] as const;
const SELECTABLE_STANCE_COUNT = 3;
const AIM_DURATION_MS = 1500;

export type Stance = (typeof STANCES)[number];

/** Another game's unknown animation state counts as standing. */
export function getStance({ animationState }: Posture): Stance {
  return STANCES[animationState[0] ?? 0] ?? "standing";
}

export class StanceControls {
  readonly #client: Client;
  readonly #avatar: Avatar;
  #selectedIndex = 0;
  #aimTimer?: ReturnType<typeof setTimeout>;

  constructor(game: Game, client: Client, avatar: Avatar) {
    this.#client = client;
    this.#avatar = avatar;
    const selectNextStance = () => this.#sendPosture((this.#selectedIndex = (this.#selectedIndex + 1) % SELECTABLE_STANCE_COUNT));
    game.addKey("X", selectNextStance, "Stance");
  }

  /** `pitch` is upward, in radians. */
  startAiming(pitch: number): void {
    this.#sendPosture(STANCES.indexOf("aiming"), pitch);
    this.#aimTimer = setTimeout(() => this.#sendPosture(this.#selectedIndex), AIM_DURATION_MS);
  }

  #sendPosture(stanceIndex: number, pitch = 0): void {
    clearTimeout(this.#aimTimer);
    if (!this.#client.isLoggedIn) return;
    this.#client.setPosture({ pitch, animationState: Uint8Array.of(stanceIndex) });
    this.#avatar.requestMove();
  }
}
