import type { Rectangle } from "@nimbara/client";
import type { Point } from "./area.js";

export type Context = CanvasRenderingContext2D;

export function fillArea(context: Context, color: string, { minX, minY, maxX, maxY }: Rectangle): void {
  context.fillStyle = color;
  context.fillRect(minX, minY, maxX - minX, maxY - minY);
}

export function fillCircle(context: Context, color: string, x: number, y: number, radius: number): void {
  context.fillStyle = color;
  context.beginPath();
  context.arc(x, y, radius, 0, 2 * Math.PI);
  context.fill();
}

/** (x, y) is the center. */
export function fillBox(
  context: Context,
  color: string,
  x: number,
  y: number,
  width: number,
  height: number,
  radius = 0,
) {
  context.fillStyle = color;
  context.beginPath();
  context.roundRect(x - width / 2, y - height / 2, width, height, radius);
  context.fill();
}

export function fillPolygon(context: Context, color: string, points: Point[]): void {
  context.fillStyle = color;
  context.beginPath();
  for (const { x, y } of points) context.lineTo(x, y);
  context.fill();
}
