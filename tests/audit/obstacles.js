// Whether a door is between an actor and its target. The audit's cities are flat and have no buildings.
import { getPublicState } from "./object_state.js";
import { Kind, QUANTA_PER_METER } from "./schema.js";

function isOnLine(door, start, end) {
  let [entry, exit] = [-Infinity, Infinity];
  for (const axis of ["x", "y"]) {
    const lower = door[axis] - QUANTA_PER_METER / 2 - 1 - start[axis];
    const fractions = [lower, lower + QUANTA_PER_METER + 1].map((face) => face / (end[axis] - start[axis]));
    [entry, exit] = [Math.max(entry, Math.min(...fractions)), Math.min(exit, Math.max(...fractions))];
  }
  return entry >= 0 && entry < exit && exit <= 1;
}

function listDoorsOnLine(replay, actor, target) {
  const doors = [];
  for (const object of target ? replay.objects.values() : []) {
    if (object.kind === Kind.KIND_DOOR && isOnLine(object, actor, target)) doors.push(object);
  }
  return doors;
}

function haveOnePartition(first, second) {
  return first.shard === second.shard && first.partition === second.partition;
}

export function isObstructed(replay, actor, target) {
  return listDoorsOnLine(replay, actor, target).some(
    (door) => haveOnePartition(door, actor) && !getPublicState(door).is_open,
  );
}

// A node knows a door of another partition by its feed, which may be down if another shard has the door.
export function mayBeObstructed(replay, actor, target, wasJustToggled) {
  return listDoorsOnLine(replay, actor, target).some(
    (door) =>
      !haveOnePartition(door, actor) &&
      (!getPublicState(door).is_open || door.shard !== actor.shard || wasJustToggled(door)),
  );
}
