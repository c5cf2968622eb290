// The state of a recorded scene at one time. Times are in microseconds since 1970.

import { formatGoods } from "./transfers.js";
import { getObjectName } from "./format.js";

const trailDurationUs = 8e6;
const bubbleDurationUs = 5e6;
const arrowDurationUs = 3e6;

// Returns the number of leading elements for which `isBefore` holds.
export function countBefore(elements, isBefore) {
  let [low, high] = [0, elements.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (isBefore(elements[middle])) low = middle + 1;
    else high = middle;
  }
  return low;
}

// A sample is [time, x, y, z, heading].
function locateActor({ object, kind, samples }, time) {
  if (time < samples[0][0] || time > samples.at(-1)[0]) return [];
  const count = countBefore(samples, ([sampleTime]) => sampleTime <= time);
  const [startTime, startX, startY, , heading] = samples[count - 1];
  const [endTime, endX, endY] = samples[count] ?? samples[count - 1];
  const progress = endTime > startTime ? (time - startTime) / (endTime - startTime) : 0;
  const position = { x: startX + (endX - startX) * progress, y: startY + (endY - startY) * progress };
  const trailStart = countBefore(samples, ([sampleTime]) => sampleTime < time - trailDurationUs);
  const trail = [...samples.slice(trailStart, count).map(([, x, y]) => ({ x, y })), position];
  return { id: object.id, kind, label: object.key && getObjectName(object), heading, trail, ...position };
}

// Returns the actors, bubbles and arrows of SceneCanvas.drawFrame.
export function getSceneFrame({ tracks, entries }, time, focusedId) {
  const actors = tracks.flatMap((track) => locateActor(track, time)).map((actor) => ({ ...actor, isFocused: actor.id === focusedId }));
  const actorsById = new Map(actors.map((actor) => [actor.id, actor]));
  const locate = (party, entry) => actorsById.get(party?.id) ?? entry.position;
  const listRecent = (duration) => entries.slice(
    countBefore(entries, ({ time_us }) => time_us < time - duration),
    countBefore(entries, ({ time_us }) => time_us <= time));
  const chats = new Map(listRecent(bubbleDurationUs).filter(({ name }) => name === "chat").map((entry) => [entry.actor?.id, entry]));
  const transfers = Object.values(listRecent(arrowDurationUs).filter(({ name }) => name.startsWith("transfer.")).reduce((groups, entry) => {
    (groups[`${entry.shard}-${entry.log_index}-${entry.actor?.id}`] ??= []).push(entry);
    return groups;
  }, {}));
  return {
    actors,
    bubbles: [...chats.values()].reverse().map((entry) => ({ ...locate(entry.actor, entry), text: String(entry.payload?.text) })),
    arrows: transfers.reverse().map((group) => ({
      from: locate(group[0].source_root, group[0]),
      to: locate(group[0].destination_root, group[0]),
      text: [...new Set(group.map(formatGoods))].join(" · "),
    })),
  };
}
