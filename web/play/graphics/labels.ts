// Name tags, speech bubbles and the markers of speakers, on a 2D canvas above the scene. Lengths are in CSS pixels.
import { getDistance, type ObjectId, type Rectangle, type WorldObject } from "@nimbara/client";
import { type Camera, Ray, Vector3 } from "three";
import { getName, OWN_COLOR } from "../appearance.js";
import { createArea, overlaps, type Point } from "../area.js";
import { getContext, getElement } from "../dom.js";
import { castRay, type Solids } from "../physics/collider.js";
import { fillBox, fillPolygon } from "../shapes.js";
import type { Figure } from "./figures.js";

const MAX_LABEL_LENGTH = 44;
const NAME_TAG_RADIUS_M = 18;
const MAX_NAME_TAG_COUNT = 32; // The nearest ones. In a crowd, nearly all others would be covered.
const BUBBLE_DURATION_MS = 5000;

function shortenText(text: string): string {
  const characters = [...text];
  return characters.length > MAX_LABEL_LENGTH ? `${characters.slice(0, MAX_LABEL_LENGTH).join("")}…` : text;
}

function hasNameTag({ kind, name }: WorldObject): boolean {
  return kind === "player_character" || (name !== "" && kind !== "player_vehicle");
}

// Returns the point above the figure, unless it is off the screen or behind a wall.
function findAnchor({ object, pose, outfit }: Figure, camera: Camera, solids: Solids): Point | undefined {
  const height = outfit ? outfit.bounds.max.z + 0.2 : object.kind === "shop" ? 2.8 : object.kind === "door" ? 2.4 : 1.9;
  const { x, y, z } = new Vector3(pose.x, pose.y, pose.z + height).project(camera);
  if (Math.max(Math.abs(x), Math.abs(y), Math.abs(z)) > 1) return undefined;
  const offset = new Vector3(pose.x, pose.y, pose.z + 1.6).sub(camera.position);
  const distance = offset.length() - 0.6;
  if (castRay(solids, new Ray(camera.position, offset.normalize()), distance) < distance) return undefined;
  return { x: ((1 + x) * innerWidth) / 2, y: ((1 - y) * innerHeight) / 2 };
}

export class Labels {
  isSpeaking: (id: ObjectId) => boolean = () => false;
  readonly #context = getContext(getElement<HTMLCanvasElement>("labels"));
  readonly #bubbles = new Map<ObjectId, { text: string; expiryTime: number }>();
  #coveredAreas: Rectangle[] = [];

  showBubble(speaker: ObjectId, text: string): void {
    this.#bubbles.set(speaker, { text, expiryTime: performance.now() + BUBBLE_DURATION_MS });
  }

  drawLabels(figures: Figure[], own: Figure, camera: Camera, solids: Solids): void {
    const context = this.#context;
    this.#clearCanvas();
    for (const [speaker, { expiryTime }] of this.#bubbles) {
      if (expiryTime < performance.now()) this.#bubbles.delete(speaker);
    }
    const isProminent = (id: ObjectId) => this.#bubbles.has(id) || this.isSpeaking(id);
    const candidates = [];
    for (const figure of figures) {
      const opacity = hasNameTag(figure.object) ? (NAME_TAG_RADIUS_M - getDistance(figure.pose, own.pose)) / 2 : 0;
      if (opacity > 0 || isProminent(figure.object.id)) candidates.push({ figure, opacity: figure === own ? Infinity : opacity });
    }
    const labels: { figure: Figure; anchor: Point }[] = [];
    for (const { figure, opacity } of candidates.sort((first, second) => second.opacity - first.opacity)) {
      const hasTag = opacity > 0 && labels.length < MAX_NAME_TAG_COUNT;
      const anchor = hasTag || isProminent(figure.object.id) ? findAnchor(figure, camera, solids) : undefined;
      if (!anchor) continue;
      labels.push({ figure, anchor });
      if (!hasTag) continue;
      context.globalAlpha = Math.min(1, opacity);
      const color = figure === own ? OWN_COLOR : figure.object.kind === "player_character" ? "#fff" : "#9fe8c0";
      this.#drawPill({ x: anchor.x, y: anchor.y - 11 }, figure === own ? "You" : getName(figure.object), 11, color, "#111725c0");
    }
    context.globalAlpha = 1;
    for (const { figure, anchor } of labels.reverse()) {
      if (this.isSpeaking(figure.object.id)) this.#drawSpeakerMarker({ x: anchor.x, y: anchor.y - 33 });
      const bubble = this.#bubbles.get(figure.object.id);
      if (!bubble) continue;
      const { x, y } = anchor;
      this.#coveredAreas = []; // A bubble may cover anything.
      fillPolygon(context, "#fff", [{ x: x - 6, y: y - 30 }, { x: x + 6, y: y - 30 }, { x, y: y - 22 }]);
      this.#drawPill({ x, y: y - 39 }, bubble.text, 13, "#111725", "#fff");
    }
  }

  #clearCanvas(): void {
    const { canvas } = this.#context;
    const [width, height] = [Math.round(innerWidth * devicePixelRatio), Math.round(innerHeight * devicePixelRatio)];
    if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
    this.#context.setTransform(new DOMMatrix().scale(devicePixelRatio));
    this.#context.clearRect(0, 0, innerWidth, innerHeight);
    this.#coveredAreas = [];
  }

  #drawSpeakerMarker({ x, y }: Point): void {
    fillBox(this.#context, "#7ee2a8", x, y, 22, 22, 11);
    for (const index of [-1, 0, 1]) {
      fillBox(this.#context, "#111725", x + 5 * index, y, 3, 9 + 4 * Math.sin(performance.now() / 90 + 2 * index), 1.5);
    }
  }

  // Draws nothing over an earlier label.
  #drawPill(center: Point, fullText: string, fontSize: number, color: string, background: string): void {
    const context = this.#context;
    const text = shortenText(fullText);
    Object.assign(context, { font: `600 ${fontSize}px system-ui, sans-serif`, textAlign: "center", textBaseline: "middle" });
    const height = fontSize * 1.7;
    const width = context.measureText(text).width + height * 0.7;
    const area = createArea(center, width / 2, height / 2);
    if (this.#coveredAreas.some((other) => overlaps(area, other))) return;
    this.#coveredAreas.push(area);
    fillBox(context, background, center.x, center.y, width, height, height / 2);
    context.fillStyle = color;
    context.fillText(text, center.x, center.y + 0.5);
  }
}
