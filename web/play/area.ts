import type { Rectangle } from "@nimbara/client";

export interface Point {
  x: number;
  y: number;
}

export function overlaps(first: Rectangle, second: Rectangle, margin = 0): boolean {
  return (
    first.minX < second.maxX + margin &&
    first.maxX > second.minX - margin &&
    first.minY < second.maxY + margin &&
    first.maxY > second.minY - margin
  );
}

export function contains(area: Rectangle, { x, y }: Point, margin = 0): boolean {
  return area.minX < x + margin && area.maxX > x - margin && area.minY < y + margin && area.maxY > y - margin;
}

export function createArea({ x, y }: Point, halfWidth: number, halfHeight = halfWidth): Rectangle {
  return { minX: x - halfWidth, minY: y - halfHeight, maxX: x + halfWidth, maxY: y + halfHeight };
}

export function addMargin({ minX, minY, maxX, maxY }: Rectangle, margin: number): Rectangle {
  return { minX: minX - margin, minY: minY - margin, maxX: maxX + margin, maxY: maxY + margin };
}

/** The areas must overlap. */
export function intersectAreas(first: Rectangle, second: Rectangle): Rectangle {
  return {
    minX: Math.max(first.minX, second.minX),
    minY: Math.max(first.minY, second.minY),
    maxX: Math.min(first.maxX, second.maxX),
    maxY: Math.min(first.maxY, second.maxY),
  };
}

/** Returns up to four disjoint rectangles that cover what `hole` leaves of `area`. */
export function subtractArea(area: Rectangle, hole: Rectangle): Rectangle[] {
  if (!overlaps(area, hole)) return [area];
  const { minX, minY, maxX, maxY } = intersectAreas(area, hole);
  const parts = [{ ...area, maxY: minY }, { ...area, minY: maxY }, { ...area, minY, maxY, maxX: minX }, { ...area, minY, maxY, minX: maxX }];
  return parts.filter((part) => part.minX < part.maxX && part.minY < part.maxY);
}
