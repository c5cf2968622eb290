// Whether a building or a door is between an actor and its target. Everything is on the ground.
import { getPublicState } from "./object_state.js";
import { Kind, QUANTA_PER_METER } from "./schema.js";

function getDoorArea({ x, y }) {
  const half = QUANTA_PER_METER / 2;
  return { min_x: x - half, min_y: y - half, max_x: x + half, max_y: y + half };
}

// An area includes its minimum edges.
function getEdges(area, axis) {
  return [(area[`min_${axis}`] ?? 0) - 1, area[`max_${axis}`] ?? 0];
}

function isOnLine(area, actor, target) {
  let [entry, exit] = [-Infinity, Infinity];
  for (const axis of ["x", "y"]) {
    const [lower, upper] = getEdges(getDoorArea(target), axis);
    const end = target.kind === Kind.KIND_DOOR ? Math.max(lower, Math.min(actor[axis], upper)) : target[axis];
    const fractions = getEdges(area, axis).map((edge) => (edge - actor[axis]) / (end - actor[axis]));
    [entry, exit] = [Math.max(entry, Math.min(...fractions)), Math.min(exit, Math.max(...fractions))];
  }
  return entry >= 0 && entry < exit && exit <= 1;
}

function listDoorsOnLine(replay, actor, target) {
  const doors = [];
  for (const object of target ? replay.objects.values() : []) {
    if (object.kind === Kind.KIND_DOOR && isOnLine(getDoorArea(object), actor, target)) doors.push(object);
  }
  return doors;
}

function isOwnDoor(replay, door, actor) {
  return door.shard === actor.shard && door.partition === actor.partition && !replay.doorsWithPendingGrant.has(door);
}

export function isObstructed(replay, actor, target) {
  if (target && replay.definition.buildings?.some(({ footprint }) => isOnLine(footprint, actor, target))) return true;
  return listDoorsOnLine(replay, actor, target).some(
    (door) => isOwnDoor(replay, door, actor) && !getPublicState(door).is_open,
  );
}

// Returns the doors between the two that the actor's node knows only by a feed.
export function listForeignDoors(replay, actor, target) {
  return listDoorsOnLine(replay, actor, target).filter((door) => !isOwnDoor(replay, door, actor));
}

// On a level, a mount or a grapple pulls a body, which also touches what is beside the line.
export function isBodyPathObstructed(replay, actor, target, mayBeClosed) {
  const margin = 0.15 * QUANTA_PER_METER;
  const isOnPath = ({ min_x = 0, min_y = 0, max_x = 0, max_y = 0 }) => {
    const area = { min_x: min_x - margin, min_y: min_y - margin, max_x: max_x + margin, max_y: max_y + margin };
    const isInside = ({ x, y }) => x >= area.min_x && x < area.max_x && y >= area.min_y && y < area.max_y;
    return isInside(actor) || isInside(target) || isOnLine(area, actor, target);
  };
  if (!target || !replay.definition.levels?.some(({ instance = 0 }) => instance === (actor.instance ?? 0))) return false;
  if (replay.definition.buildings?.some(({ footprint }) => isOnPath(footprint))) return true;
  return [...replay.objects.values()].some((object) => object.kind === Kind.KIND_DOOR && isOnPath(getDoorArea(object)) && mayBeClosed(object, isOwnDoor(replay, object, actor)));
}
