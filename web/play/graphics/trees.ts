// Decorative trees on the grass and along the sidewalks. Nothing collides with them.
import type { Pose, Rectangle } from "@nimbara/client";
import { hashNumbers, selectElement } from "../appearance.js";
import { contains, overlaps, type Point } from "../area.js";
import { APRON_WIDTH, type Layout, SIDEWALK_WIDTH } from "../layout.js";
import { createPalette, type Palette } from "./model_batch.js";

export interface Tree extends Pose {
  scale: number;
  palette: Palette;
}

const GRID_SPACING = 12;
const STREET_SPACING = 20;
const PALETTES = ["#5aa040", "#74b048", "#468f48", "#5aa040", "#8ab84a", "#e0993a"].map(createPalette) as [Palette, ...Palette[]];

function createTree({ x, y }: Point, z: number, scale: number): Tree {
  const seed = hashNumbers(x, y);
  return { x, y, z, heading: 100 * seed, scale, palette: selectElement(PALETTES, seed) };
}

/** Returns the trees of `area`. A level brings its own. */
export function listTrees(layout: Layout, area: Rectangle): Tree[] {
  if (!layout.isOutdoors) return [];
  const buildings = layout.buildings.filter((building) =>
    overlaps(building, area, 2 * GRID_SPACING),
  );
  const listIndexes = (min: number, max: number, spacing: number) =>
    Array.from(
      { length: (max - min) / spacing + 3 },
      (_, index) => Math.floor(min / spacing) - 1 + index,
    );
  const trees: Tree[] = [];
  for (const column of listIndexes(area.minX, area.maxX, GRID_SPACING)) {
    for (const row of listIndexes(area.minY, area.maxY, GRID_SPACING)) {
      if (hashNumbers(column, row) > 0.4) continue;
      const x = (column + 0.7 * hashNumbers(column, row, 1)) * GRID_SPACING;
      const y = (row + 0.7 * hashNumbers(column, row, 2)) * GRID_SPACING;
      const tree = createTree({ x, y }, layout.floorHeight, 1 + 0.6 * hashNumbers(column, row, 3));
      const isPaved =
        layout.zones.some((zone) => contains(zone, tree, 1)) ||
        buildings.some((building) => contains(building, tree, APRON_WIDTH + 1)) ||
        layout.roads.some((road) => contains(road, tree, SIDEWALK_WIDTH + 2));
      if (!isPaved) trees.push(tree);
    }
  }
  for (const road of layout.roads.filter((other) => overlaps(other, area, GRID_SPACING))) {
    const [min, max] = road.isVertical ? [area.minY, area.maxY] : [area.minX, area.maxX];
    const [first, second] = road.isVertical ? [road.minX, road.maxX] : [road.minY, road.maxY];
    for (const index of listIndexes(min, max, STREET_SPACING)) {
      for (const across of [first - 1.7, second + 1.7]) {
        const along = index * STREET_SPACING;
        const position = road.isVertical ? { x: across, y: along } : { x: along, y: across };
        const isBlocked =
          layout.roads.some((other) => other !== road && contains(other, position, 5)) ||
          buildings.some((building) => contains(building, position, 1));
        if (!isBlocked) trees.push(createTree(position, layout.floorHeight, 0.95));
      }
    }
  }
  const levelArea = layout.level?.area;
  return trees.filter((tree) => contains(layout.bounds, tree) && !(levelArea && contains(levelArea, tree, SIDEWALK_WIDTH)));
}
