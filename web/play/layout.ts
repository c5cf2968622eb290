// A world defines no roads, so they are drawn along the straight gaps between its buildings.
import { type Building, getDefinedInstance, type Rectangle, type World, type Zone } from "@nimbara/client";
import type { LoadedLevel } from "./level.js";

export interface Road extends Rectangle {
  isVertical: boolean;
}

/** What is static in one instance. */
export interface Layout {
  isOutdoors: boolean;
  bounds: Rectangle;
  floorHeight: number;
  level?: LoadedLevel;
  buildings: Building[];
  zones: Zone[];
  roads: Road[];
}

export const SIDEWALK_WIDTH = 3;
export const APRON_WIDTH = 3; // The pavement around a building.
const MIN_GAP_WIDTH = 9;
const MAX_ROAD_WIDTH = 12;

// Returns the center and the half width of a road in each gap between the intervals.
function findGaps(intervals: [number, number][]): [number, number][] {
  const gaps: [number, number][] = [];
  let coveredEnd: number | undefined;
  for (const [start, end] of intervals.sort(([first], [second]) => first - second)) {
    const width = start - (coveredEnd ?? start);
    if (width >= MIN_GAP_WIDTH)
      gaps.push([start - width / 2, Math.min(MAX_ROAD_WIDTH, (width * 2) / 3) / 2]);
    coveredEnd = Math.max(coveredEnd ?? end, end);
  }
  return gaps;
}

export function createLayout(world: World, instance: number, level?: LoadedLevel): Layout {
  const { bounds } = world;
  const { id } = getDefinedInstance(world, instance);
  const buildings = world.buildings.filter((building) => building.instance === id);
  const roads = [
    ...findGaps(buildings.map(({ minX, maxX }) => [minX, maxX])).map(([x, half]) => ({
      ...bounds,
      minX: x - half,
      maxX: x + half,
      isVertical: true,
    })),
    ...findGaps(buildings.map(({ minY, maxY }) => [minY, maxY])).map(([y, half]) => ({
      ...bounds,
      minY: y - half,
      maxY: y + half,
      isVertical: false,
    })),
  ];
  return {
    isOutdoors: instance === 0,
    bounds,
    floorHeight: world.levels.get(id)?.floorHeight ?? 0,
    level,
    buildings,
    zones: world.zones.filter((zone) => zone.instance === id),
    roads: instance === 0 ? roads : [],
  };
}
