// The scenery's textures, which the page paints itself.
import { CanvasTexture, RepeatWrapping, SRGBColorSpace, type Texture } from "three";
import { hashNumbers } from "../appearance.js";
import { getContext } from "../dom.js";

export type HslColor = readonly [hue: number, saturation: number, lightness: number];
type Painter = (color: string, x: number, y: number, width: number, height: number) => void;

/** A facade's texture has this many windows on each side. */
export const WINDOWS_PER_TEXTURE = 4;
const SIDE = 256; // In pixels.
const CELL = SIDE / WINDOWS_PER_TEXTURE;

function formatColor([hue, saturation, lightness]: HslColor, change = 0): string {
  return `hsl(${hue} ${saturation}% ${lightness + change}%)`;
}

function createTexture(background: string, paint: (fill: Painter) => void): Texture {
  const canvas = Object.assign(document.createElement("canvas"), { width: SIDE, height: SIDE });
  const context = getContext(canvas);
  const fill: Painter = (color, ...rectangle) => {
    context.fillStyle = color;
    context.fillRect(...rectangle);
  };
  fill(background, 0, 0, SIDE, SIDE);
  paint(fill);
  return Object.assign(new CanvasTexture(canvas), { wrapS: RepeatWrapping, wrapT: RepeatWrapping, colorSpace: SRGBColorSpace });
}

/** Returns tiles of `width` by `height` pixels, whose lightness varies by `variation`. */
export function createTileTexture(color: HslColor, variation: number, width: number, height: number, jointWidth: number): Texture {
  return createTexture(formatColor(color, -9), (fill) => {
    const columnCount = SIDE / width;
    for (let row = 0; row * height < SIDE; ++row) {
      const shift = width === height ? 0 : (row % 2) / 2;
      for (let column = 0; column <= columnCount; ++column) {
        const change = (hashNumbers(column % columnCount, row) - 0.5) * variation;
        fill(formatColor(color, change), (column - shift) * width, row * height, width - jointWidth, height - jointWidth);
      }
    }
  });
}

export function createFacadeTexture(wall: HslColor): Texture {
  return createTexture(formatColor(wall), (fill) => {
    for (let y = 0; y < SIDE; y += CELL) {
      fill(formatColor(wall, -5), 0, y + 61, SIDE, 3);
      for (let x = 0; x < SIDE; x += CELL) {
        const variant = hashNumbers(x, y, wall[0]);
        const glass: HslColor = variant < 0.15 ? [42, 90, 72] : [208, 42, 30 + 24 * variant];
        fill("#f6f2e8", x + 14, y + 10, 36, 42);
        fill(formatColor(glass), x + 17, y + 13, 30, 36);
        fill(formatColor(glass, -14), x + 17, y + 13, 30, 4 + Math.round(12 * hashNumbers(y, x)));
        fill("#f6f2e8", x + 31, y + 13, 2, 36);
        fill(formatColor(wall, -16), x + 13, y + 52, 38, 2);
      }
    }
  });
}

/** One storey of shop windows. */
export function createStorefrontTexture(): Texture {
  return createTexture("#ddd5c6", (fill) => {
    fill("#8e887e", 0, 228, SIDE, 28);
    [8, 165, 215, 38].forEach((hue, index) => {
      const x = index * CELL;
      fill("#2c3342", x + 6, 64, 52, index % 2 ? 192 : 156);
      for (const offset of [8, 33]) {
        fill("#5f8fb0", x + offset, 72, 23, 140);
        fill("#3f6482", x + offset, 72, 23, 36);
      }
      fill(formatColor([hue, 55, 46]), x + 4, 26, 56, 40);
      fill("#fff9", x + 18, 41, 28, 9);
    });
  });
}
