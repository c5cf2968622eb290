// The displayed state of each object in view.
import type { Client, Pose, WorldObject } from "@nimbara/client";
import { MathUtils } from "three";
import { hashId, hashNumbers, OWN_COLOR, selectElement } from "../appearance.js";
import { getContext } from "../dom.js";
import type { Avatar } from "../physics/avatar.js";
import { getStance } from "../stance.js";
import { ClipPlayer } from "./clip_player.js";
import type { Palette } from "./model_batch.js";
import type { Outfit } from "./type_models.js";

const BRIGHT_COLORS = [0xe5534b, 0xf0883e, 0x2f9e8f, 0x3d7fe0, 0x9b6ddf, 0xe46aa7, 0x4aa84f] as const;
const MUTED_COLORS = [0x7f8ca3, 0xa3927a, 0x5f7089, 0xc4c7cc, 0x7c9683, 0x9a7c8a] as const;
const SKIN_COLORS = [0xf2c9a5, 0xd9a273, 0xa86f45, 0x74492b] as const;
const HAIR_COLORS = [0x2b2118, 0x4a2f1b, 0x15151a, 0xb5803a, 0x8a3c1c, 0xd8d3c8] as const;
const TROUSER_COLORS = [0x2f4468, 0x30343f, 0x6b5b45, 0x4a6a94] as const;
const WHITE_CAR_COLOR = 0xe6e9ef;
const MAX_SWING_ANGLE = 0.8;
const HANDS_UP_ANGLE = 2.9;
const CROUCHING_HEIGHT_SCALE = 0.65;
const STANCE_RATE = 14; // Per second.

export interface Figure {
  readonly object: WorldObject;
  palette: Palette;
  pose: Pose;
  /** The phase of the limbs, in radians, as is their amplitude. */
  stridePhase: number;
  strideAmplitude: number;
  /** From hanging, in radians. */
  armAngle: number;
  heightScale: number;
  /** In m/s, smoothed. */
  speed: number;
  /** From 0 to 1. */
  readonly clipPhase: number;
  readonly clipPlayer: ClipPlayer;
  /** Absent for a built-in model. It is current if `outfitVersion` is that of TypeModels. */
  outfit?: Outfit;
  outfitVersion: number;
}

export function isPerson({ kind }: WorldObject): boolean {
  return kind === "player_character" || kind === "npc_pedestrian";
}

export function isVehicle({ kind }: WorldObject): boolean {
  return kind === "player_vehicle" || kind === "npc_vehicle";
}

// The canvas knows every syntax of CSS.
function parseColor(color: string): number {
  const context = getContext(Object.assign(document.createElement("canvas"), { width: 1, height: 1 }));
  context.fillStyle = color;
  context.fillRect(0, 0, 1, 1);
  return new DataView(context.getImageData(0, 0, 1, 1).data.buffer).getUint32(0) >>> 8;
}

function selectMainColor({ kind, fields: { color } }: WorldObject, isOwn: boolean, seed: number): number {
  if (typeof color === "string" && CSS.supports("color", color)) return parseColor(color);
  if (isOwn) return parseColor(OWN_COLOR);
  if (kind === "npc_vehicle" && seed % 2 === 0) return WHITE_CAR_COLOR;
  return selectElement<number>(kind === "npc_pedestrian" ? MUTED_COLORS : BRIGHT_COLORS, hashNumbers(seed));
}

function selectPalette(object: WorldObject, isOwn: boolean): Palette {
  const seed = hashId(object.id);
  return [
    selectMainColor(object, isOwn, seed),
    selectElement(SKIN_COLORS, hashNumbers(seed, 1)),
    selectElement(HAIR_COLORS, hashNumbers(seed, 2)),
    selectElement(TROUSER_COLORS, hashNumbers(seed, 3)),
  ];
}

export class Figures {
  readonly #figures = new Map<WorldObject, Figure>();

  constructor(client: Client) {
    client.watchObjects((object) => {
      const palette = selectPalette(object, object === client.self);
      const seed = hashId(object.id);
      this.#figures.set(object, {
        object, palette, pose: client.getPose(object), stridePhase: seed, strideAmplitude: 0, armAngle: 0, heightScale: 1,
        speed: 0, clipPhase: hashNumbers(seed, 4), clipPlayer: new ClipPlayer(), outfit: undefined, outfitVersion: -1,
      });
      return () => this.#figures.delete(object);
    });
    const refreshFigure = (object: WorldObject) => {
      const figure = this.#figures.get(object);
      if (figure) Object.assign(figure, { palette: selectPalette(object, object === client.self), outfitVersion: -1 });
    };
    client.on("change", refreshFigure);
    client.on("world", () => client.objects.forEach(refreshFigure));
  }

  /** `elapsed` is the time since the last call, in s. */
  animateFigures(avatar: Avatar, now: number, elapsed: number): Figure[] {
    const figures = [...this.#figures.values()];
    for (const figure of figures) {
      const pose = avatar.getPose(figure.object, now);
      const speed = Math.min(8, Math.hypot(pose.x - figure.pose.x, pose.y - figure.pose.y) / elapsed || 0);
      figure.pose = pose;
      figure.speed = MathUtils.damp(figure.speed, speed, STANCE_RATE, elapsed);
      figure.stridePhase += (5 + 1.1 * speed) * elapsed;
      figure.strideAmplitude = MathUtils.damp(figure.strideAmplitude, Math.min(MAX_SWING_ANGLE, 0.33 * Math.sqrt(speed)), 10, elapsed);
      const { posture } = figure.object;
      const stance = getStance(posture);
      const armAngle = stance === "aiming" ? Math.PI / 2 + posture.pitch : stance === "handsUp" ? HANDS_UP_ANGLE : 0;
      figure.armAngle = MathUtils.damp(figure.armAngle, armAngle, STANCE_RATE, elapsed);
      figure.heightScale = MathUtils.damp(figure.heightScale, stance === "crouching" ? CROUCHING_HEIGHT_SCALE : 1, STANCE_RATE, elapsed);
    }
    return figures;
  }
}
