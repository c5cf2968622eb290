// The shards whose doors an input may wait for during a fault.
import { getPublicState } from "./object_state.js";
import { QUANTA_PER_METER } from "./schema.js";

const AXES = ["x", "y"];
const WALKING_STEP_M = 0.4;
const DRIVING_STEP_M = 3;

function getRange(area, axis) {
  return [area[`min_${axis}`] ?? 0, area[`max_${axis}`] ?? 0];
}

// Returns whether the bounding box of `start` and `end`, enlarged by 1 m, intersects `area`.
function isLineNear(area, start, end) {
  return AXES.every((axis) => {
    const [min, max] = getRange(area, axis);
    const coordinates = [start[axis], end[axis]];
    return Math.max(min - Math.max(...coordinates), Math.min(...coordinates) - max) <= QUANTA_PER_METER;
  });
}

// A door protrudes up to 0.5 m from its district. A diagonal step in that strip runs along the district.
function isMovingAway(area, start, velocity) {
  const minDistance = velocity.x && velocity.y ? QUANTA_PER_METER / 2 : 0;
  return AXES.some((axis) => {
    const [min, max] = getRange(area, axis);
    return velocity[axis] && (velocity[axis] < 0 ? min - start[axis] : start[axis] - max) > minDistance;
  });
}

function isDriver(timeline, character, interval) {
  return character.links
    .flatMap((link) => timeline.listVersions(link, ...interval))
    .some((vehicle) => getPublicState(vehicle).riders?.[0] === character.id);
}

// Returns the versions of the root `id`, and of each root that was coupled to it.
function listGroupVersions(timeline, id, interval) {
  const members = new Set([id]);
  for (const member of members) {
    for (const link of timeline.listVersions(member, ...interval).flatMap(({ links }) => links)) members.add(link);
  }
  return [...members].flatMap((member) => timeline.listVersions(member, ...interval));
}

// The input of the character `id` is a ranged action on `target`, or a move with `velocity`, which
// displaces each member of its group. A carried character's move is saved with a step in any direction.
export function listDoorShards(timeline, districts, { id, velocity, target }, startTime, endTime, fault) {
  const interval = [Math.max(startTime, fault.startTime), Math.min(endTime, fault.endTime)];
  const ownVersions = timeline.listVersions(id, ...interval);
  const versions = target ? ownVersions : listGroupVersions(timeline, id, interval);
  const step = (versions.some((version) => isDriver(timeline, version, interval)) ? DRIVING_STEP_M : WALKING_STEP_M) * QUANTA_PER_METER;
  const isCarried = ownVersions.some((version) => getPublicState(version).parent && !isDriver(timeline, version, interval));
  const needsDoors = (area, start) => {
    if (target) return timeline.listVersions(target, ...interval).some((end) => isLineNear(area, start, end));
    if (isCarried) return isLineNear(area, ...[-step, step].map((offset) => ({ x: start.x + offset, y: start.y + offset })));
    const speed = Math.hypot(velocity.x, velocity.y);
    if (speed === 0 || isMovingAway(area, start, velocity)) return false;
    const scale = step / speed;
    return isLineNear(area, start, { x: start.x + velocity.x * scale, y: start.y + velocity.y * scale });
  };
  return districts
    .filter(({ area }) => versions.some((start) => needsDoors(area, start)))
    .map(({ shard = 0 }) => shard);
}
