// The panel "map": the surroundings, and in local development the borders of the partitions.
import { type Client, getTurn, type Pose } from "@nimbara/client";
import type { Game } from "@nimbara/client/game";
import { Vector3 } from "three";
import { OWN_COLOR } from "./appearance.js";
import { createArea, overlaps } from "./area.js";
import type { Partition } from "./developer_panel.js";
import { getContext } from "./dom.js";
import type { Layout } from "./layout.js";
import type { LoadedLevel } from "./level.js";
import { findGround } from "./physics/collider.js";
import { type Context, fillArea, fillCircle, fillPolygon } from "./shapes.js";
import { getTextColor } from "./stock/text_color.js";

const PIXELS_PER_METER = 1.5;
const MAX_RELIEF_SIDE = 1024; // In pixels.
const RELIEF_PIXELS_PER_CALL = 2000;
const DOT_COLORS = new Map([
  ["player_character", "#ffffff"],
  ["player_vehicle", "#58a6ff"],
  ["shop", "#7ee2a8"],
]);

const reliefs = new WeakMap<LoadedLevel, { image: HTMLCanvasElement; rowCount: number }>();

// Returns the level's heights from the south to the north. Each call adds a few rows.
function extendRelief(level: LoadedLevel): HTMLCanvasElement {
  const { area, triangles, maxHeight } = level;
  const [width, height] = [area.maxX - area.minX, area.maxY - area.minY];
  const countPixels = (length: number) => Math.min(MAX_RELIEF_SIDE, Math.floor(length) + 1);
  const relief = reliefs.get(level) ?? {
    image: Object.assign(document.createElement("canvas"), { width: countPixels(width), height: countPixels(height) }),
    rowCount: 0,
  };
  reliefs.set(level, relief);
  const { image } = relief;
  const endRow = Math.min(image.height, relief.rowCount + RELIEF_PIXELS_PER_CALL / image.width);
  for (; relief.rowCount < endRow; ++relief.rowCount) {
    const row = new ImageData(image.width, 1);
    const y = area.minY + ((relief.rowCount + 0.5) * height) / image.height;
    for (let column = 0; column < image.width; ++column) {
      const point = new Vector3(area.minX + ((column + 0.5) * width) / image.width, y, maxHeight);
      const ground = findGround({ triangles, boxes: [], bounds: area, floorHeight: 0 }, point);
      row.data.set([110, 140, 150, 200 * Math.sqrt(ground.height / Math.max(1, maxHeight))], 4 * column);
    }
    getContext(image).putImageData(row, 0, relief.rowCount);
  }
  return image;
}

function drawMap(context: Context, client: Client, pose: Pose, layout: Layout, partitions: Partition[]): void {
  const { x, y, heading } = pose;
  const { width, height } = context.canvas;
  const area = createArea(pose, width / 2 / PIXELS_PER_METER, height / 2 / PIXELS_PER_METER);
  context.setTransform(PIXELS_PER_METER, 0, 0, -PIXELS_PER_METER, -area.minX * PIXELS_PER_METER, area.maxY * PIXELS_PER_METER);
  fillArea(context, "#0d1b2a", area);
  fillArea(context, "#1a2530", layout.bounds);
  for (const zone of layout.zones) fillArea(context, "#33363c", zone);
  for (const road of layout.roads) fillArea(context, "#4c566b", road);
  for (const building of layout.buildings) {
    if (overlaps(building, area)) fillArea(context, "#2c3850", building);
  }
  if (layout.level) {
    const { minX, minY, maxX, maxY } = layout.level.area;
    context.drawImage(extendRelief(layout.level), minX, minY, maxX - minX, maxY - minY);
  }
  context.lineWidth = 1.5;
  for (const partition of partitions) {
    const minX = Math.max(partition.area.minX + 1, area.minX - 2);
    const minY = Math.max(partition.area.minY + 1, area.minY - 2);
    const maxX = Math.min(partition.area.maxX - 1, area.maxX + 2);
    const maxY = Math.min(partition.area.maxY - 1, area.maxY + 2);
    context.strokeStyle = getTextColor(partition.node);
    if (minX < maxX && minY < maxY) context.strokeRect(minX, minY, maxX - minX, maxY - minY);
  }
  for (const object of client.objects.values()) {
    const color = DOT_COLORS.get(object.kind);
    if (color) fillCircle(context, color, object.x, object.y, 1.3);
  }
  context.translate(x, y);
  context.rotate(heading);
  fillCircle(context, "#111725c0", 0, 0, 10);
  fillPolygon(context, OWN_COLOR, [
    { x: 8, y: 0 },
    { x: -5, y: 5.5 },
    { x: -2, y: 0 },
    { x: -5, y: -5.5 },
  ]);
}

export class Minimap {
  readonly #client: Client;
  readonly #canvas: { current: HTMLCanvasElement | null } = { current: null };
  readonly #position: { current: HTMLElement | null } = { current: null };

  constructor(game: Game, client: Client) {
    const h = game.createElement;
    this.#client = client;
    game.addPanel({
      id: "map",
      area: "right",
      order: 90,
      render: () => [h("canvas", { id: "minimap", width: 480, height: 360, ref: this.#canvas }), h("span", { id: "position", ref: this.#position })],
    });
  }

  /** Shows the position in whole meters, with the height unless that is 0. Its tooltip has the details. */
  showPosition({ x, y, z, heading }: Pose, correctionCount: number): void {
    const label = this.#position.current;
    if (!label) return;
    const text = (Math.round(z) === 0 ? [x, y] : [x, y, z]).map(Math.round).join(", ");
    if (label.textContent !== text) label.textContent = text;
    const degrees = (getTurn(0, heading) * 180) / Math.PI;
    label.title = `x ${x.toFixed(2)}, y ${y.toFixed(2)}, z ${z.toFixed(2)}, heading ${degrees.toFixed(0)}°, corrections ${correctionCount}`;
  }

  drawMap(pose: Pose, layout: Layout, partitions: Partition[]): void {
    const canvas = this.#canvas.current;
    if (canvas?.offsetParent) drawMap(getContext(canvas), this.#client, pose, layout, partitions);
  }
}
