// Draws the top views of levels, whose format is in src/operations/map/relief.h.

const retryDelayMs = 5000;
const headerByteCount = 24;

/**
 * @typedef {{min_x: number, min_y: number, max_x: number, max_y: number}} Area
 * @typedef {{area: Area, image: HTMLCanvasElement}} Relief
 */

/** @type {Map<string, Relief | null>} By the hash of the collision triangles; null while it loads. */
const reliefs = new Map();

/**
 * @param {ArrayBuffer} buffer
 * @returns {Relief}
 */
function decodeRelief(buffer) {
  const [min_x, min_y, max_x, max_y, width, height] = new Int32Array(buffer, 0, headerByteCount / 4);
  const pixels = new ImageData(width, height);
  const colors = new Uint32Array(pixels.data.buffer);
  const color = 0x8a6850; // Blue, green and red. The brightness is the opacity.
  new Uint8Array(buffer, headerByteCount).forEach((brightness, index) => (colors[index] = ((0.7 * brightness) << 24) | color));
  const image = Object.assign(document.createElement("canvas"), { width, height });
  image.getContext("2d").putImageData(pixels, 0, 0);
  return { area: { min_x, min_y, max_x, max_y }, image };
}

/**
 * Draws nothing until `fetchRelief` has delivered the level's image.
 * @param {CanvasRenderingContext2D} context
 * @param {import("./camera.js").Camera} camera
 * @param {{bounds: Area, levels: {instance: number, collision: {hash: string}}[]}} world
 * @param {number} instance
 * @param {(instance: number) => Promise<ArrayBuffer>} fetchRelief
 */
export function drawLevel(context, camera, world, instance, fetchRelief) {
  const hash = world.levels.find((level) => level.instance === instance)?.collision.hash;
  if (hash === undefined) return;
  if (!reliefs.has(hash)) {
    for (const key of reliefs.keys()) if (!world.levels.some(({ collision }) => collision.hash === key)) reliefs.delete(key);
    reliefs.set(hash, null);
    fetchRelief(instance).then(
      (buffer) => reliefs.set(hash, decodeRelief(buffer)),
      () => setTimeout(() => reliefs.delete(hash), retryDelayMs),
    );
  }
  const relief = reliefs.get(hash);
  if (!relief) return;
  context.save();
  context.beginPath();
  context.rect(...camera.projectArea(world.bounds, world.bounds));
  context.clip();
  context.drawImage(relief.image, ...camera.projectArea(relief.area, relief.area));
  context.restore();
}
