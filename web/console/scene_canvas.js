// A close view of one location, for spectating and replays. Lengths are in metres.

import { fetchRelief } from "./api.js";
import { Camera } from "./map/camera.js";
import { drawLevel } from "./map/level_layer.js";
import { quantaPerMeter } from "./map/snapshot.js";

const maxCaptionCount = 80;
const maxCaptionLength = 60;
const focusColor = "#ffb454";
const maxCopyCount = 2 ** 24; // The id of a copy is that of its template times this count, plus a serial number.
const gridStep = 10;
const font = "12px system-ui, sans-serif";
const kindColors = { player: "#ffffff", vehicle: "#5cc8ff", npc_vehicle: "#46587c", npc_pedestrian: "#66779b", door: "#c792ea", shop: "#7ee2a8" };

// Calls `handleClick({ x, y })` for a click that was not a drag.
export function listenForClicks(canvas, camera, handleClick) {
  let pressEvent;
  canvas.addEventListener("pointerdown", (event) => (pressEvent = event));
  canvas.addEventListener("click", (event) => {
    if (Math.hypot(event.clientX - pressEvent.clientX, event.clientY - pressEvent.clientY) > 4) return;
    handleClick({ x: (event.offsetX - camera.originX) / camera.scale, y: (camera.originY - event.offsetY) / camera.scale });
  });
}

// Returns the element of `points` that is nearest to `position`, if it is within a few pixels.
export function findNearest(points, position, camera) {
  const getDistance = ({ x, y }) => Math.hypot(x - position.x, y - position.y) * camera.scale;
  return points.filter((point) => getDistance(point) < 12).sort((first, second) => getDistance(first) - getDistance(second))[0];
}

export class SceneCanvas {
  camera;
  #canvas;
  #context;
  #world;
  #actors = [];

  constructor(canvas, world, handleActorClick) {
    this.#canvas = canvas;
    this.#context = canvas.getContext("2d");
    this.#world = world;
    this.camera = new Camera(canvas);
    listenForClicks(canvas, this.camera, (position) => {
      const actor = findNearest(this.#actors, position, this.camera);
      if (actor) handleActorClick(actor);
    });
  }

  fitCircle({ x, y }, radius) {
    const [min_x, min_y, max_x, max_y] = [x - radius, y - radius, x + radius, y + radius].map((meters) => meters * quantaPerMeter);
    this.camera.fitBounds({ min_x, min_y, max_x, max_y });
  }

  centerOn({ x, y }) {
    this.camera.originX = this.#canvas.clientWidth / 2 - x * this.camera.scale;
    this.camera.originY = this.#canvas.clientHeight / 2 + y * this.camera.scale;
  }

  // An actor is { id, kind, label, x, y, heading, trail?, isFocused? }. A bubble is { x, y, text },
  // and an arrow { from, to, text }.
  drawFrame({ center, radius, actors, bubbles, arrows = [] }) {
    this.#actors = actors;
    this.#drawGround(center, radius);
    for (const actor of actors) this.#drawTrail(actor);
    for (const actor of actors) this.#drawActor(actor);
    for (const { from, to } of arrows) this.#strokeLine([this.#project(from), this.#project(to)], "#7ee2a8", 2);
    // A caption never covers one that is nearer to the center.
    const getDistance = ({ x, y, isFocused }) => (isFocused ? -1 : Math.hypot(x - center.x, y - center.y));
    const captions = [
      ...actors.filter(({ label }) => label).map((actor) => ({
        ...actor,
        text: actor.label,
        offsetY: 12 + this.camera.scale * 0.45,
        color: actor.isFocused ? focusColor : actor.kind === "player" ? "#dde4f2" : "#8b97b0",
      })),
      ...bubbles.map((bubble) => ({ ...bubble, offsetY: -26, fill: "#e9eefb" })),
      ...arrows.map(({ from, to, text }) => ({ x: (from.x + to.x) / 2, y: (from.y + to.y) / 2, text, offsetY: 56, fill: "#7ee2a8" })),
    ].sort((first, second) => getDistance(first) - getDistance(second));
    const boxes = [];
    for (const caption of captions.slice(0, maxCaptionCount)) {
      if (!this.#drawCaption(caption, boxes) && caption.offsetY < 0) this.#drawCaption({ ...caption, offsetY: 3 * caption.offsetY }, boxes);
    }
  }

  #project({ x, y }) {
    return [this.camera.originX + x * this.camera.scale, this.camera.originY - y * this.camera.scale];
  }

  #strokeLine(points, color, width) {
    const context = this.#context;
    Object.assign(context, { strokeStyle: color, lineWidth: width, lineJoin: "round", lineCap: "round" });
    context.beginPath();
    for (const point of points) context.lineTo(...point);
    context.stroke();
  }

  #drawGround(center, radius) {
    const { clientWidth, clientHeight } = this.#canvas;
    const context = this.#context;
    const { originX, originY, scale } = this.camera;
    const [width, height] = [clientWidth, clientHeight].map((length) => Math.round(length * devicePixelRatio));
    if (this.#canvas.width !== width || this.#canvas.height !== height) Object.assign(this.#canvas, { width, height });
    context.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
    context.fillStyle = "#0e1420";
    context.fillRect(0, 0, clientWidth, clientHeight);
    const step = gridStep * scale;
    for (let x = originX % step; step > 12 && x < clientWidth; x += step) this.#strokeLine([[x, 0], [x, clientHeight]], "#151d2e", 1);
    for (let y = originY % step; step > 12 && y < clientHeight; y += step) this.#strokeLine([[0, y], [clientWidth, y]], "#151d2e", 1);
    const templateId = Math.floor(center.instance / maxCopyCount);
    const definedInstance = this.#world.template_ids.includes(templateId) ? templateId : center.instance;
    drawLevel(context, this.camera, this.#world, definedInstance, fetchRelief);
    context.fillStyle = "#1d2638";
    for (const { instance, footprint } of this.#world.buildings) {
      if (instance === definedInstance) context.fillRect(...this.camera.projectArea(footprint, this.#world.bounds));
    }
    context.beginPath();
    context.arc(...this.#project(center), radius * scale, 0, 2 * Math.PI);
    context.rect(clientWidth, 0, -clientWidth, clientHeight);
    context.fillStyle = "#070a1090";
    context.fill("evenodd");
  }

  #drawTrail({ trail }) {
    if (trail?.length > 1) this.#strokeLine(trail.map((point) => this.#project(point)), "#5cc8ff48", 2);
  }

  #drawActor(actor) {
    const context = this.#context;
    const size = Math.max(4, this.camera.scale * 0.45);
    context.save();
    context.translate(...this.#project(actor));
    context.rotate((-actor.heading * Math.PI) / 180);
    context.fillStyle = actor.isFocused ? focusColor : (kindColors[actor.kind] ?? "#8b97b0");
    context.beginPath();
    if (actor.kind.endsWith("vehicle")) {
      context.roundRect(-4 * size, -1.8 * size, 8 * size, 3.6 * size, size);
    } else if (actor.kind === "player" || actor.kind === "npc_pedestrian") {
      context.arc(0, 0, size, 1, -1);
      context.lineTo(1.9 * size, 0);
    } else {
      context.roundRect(-size, -size, 2 * size, 2 * size, 2);
    }
    context.fill();
    context.restore();
  }

  // Returns false and draws nothing if the caption would cover one of `boxes`.
  #drawCaption({ offsetY, color = "#0b0f17", fill, ...caption }, boxes) {
    const context = this.#context;
    const text = caption.text.length > maxCaptionLength ? `${caption.text.slice(0, maxCaptionLength)}…` : caption.text;
    Object.assign(context, { font, textAlign: "center" });
    const [x, anchorY] = this.#project(caption);
    const [y, width, height] = [anchorY + offsetY, context.measureText(text).width + (fill ? 16 : 4), fill ? 22 : 13];
    if (boxes.some((box) => 2 * Math.abs(box.x - x) < box.width + width && 2 * Math.abs(box.y - y) < box.height + height)) return false;
    boxes.push({ x, y, width, height });
    if (fill) {
      context.fillStyle = fill;
      context.beginPath();
      context.roundRect(x - width / 2, y - height / 2, width, height, height / 2);
      context.fill();
    }
    context.fillStyle = color;
    context.fillText(text, x, y + 4);
    return true;
  }
}
