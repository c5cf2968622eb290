// One colour per session. Golden-angle steps keep the hues of the lowest indexes far apart.

const indexesBySession = new Map();
const pixelsBySession = new Map();

/**
 * Gives each new session the lowest free colour index. A listed session keeps its index.
 * @param {number[]} sessions
 */
export function assignSessionColors(sessions) {
  for (const session of indexesBySession.keys()) {
    if (!sessions.includes(session)) indexesBySession.delete(session);
  }
  const usedIndexes = new Set(indexesBySession.values());
  let index = 0;
  for (const session of sessions.filter((session) => !indexesBySession.has(session))) {
    do ++index; while (usedIndexes.has(index));
    indexesBySession.set(session, index);
  }
  pixelsBySession.clear();
}

export function getSessionColor(session, alpha = 1) {
  return `hsl(${((indexesBySession.get(session) ?? 0) * 137.508) % 360} 80% 64% / ${alpha})`;
}

// Returns the colour as one element of a Uint32Array over ImageData.
export function toPixel(color) {
  const context = new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
  context.fillStyle = color;
  context.fillRect(0, 0, 1, 1);
  return new Uint32Array(context.getImageData(0, 0, 1, 1).data.buffer)[0];
}

export function getSessionPixel(session) {
  if (!pixelsBySession.has(session)) {
    pixelsBySession.set(session, toPixel(getSessionColor(session, 0.8)));
  }
  return pixelsBySession.get(session);
}
