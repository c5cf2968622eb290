// Checks each intruder's saved poses against its room. docs/guides/levels.md has the promises.
import { ARENA_INSTANCE, ROOMS } from "./arena.js";
import { CENTER_M } from "./world.js";

const MAX_DEPTH_M = 0.2;
const MAX_HEIGHT_M = 0.3 + 1.53; // Feet that count as standing, a jump and a step.
const HOVER_HEIGHT_M = 0.6;
// The limit starts to fall after 14 steps. A client that misses frames may miss a landing between two such flights.
const MAX_HOVER_STEP_COUNT = 60;

export function checkLevels({ sessions }, report) {
  for (const { player, room, frames } of sessions.filter((session) => session.room !== undefined)) {
    const { min, max } = ROOMS[room];
    let hoverStepCount = 0;
    let lastTick;
    for (const frame of frames.slice(frames.findIndex(({ instance }) => instance === ARENA_INSTANCE))) {
      const { time, tick, instance, x, y, z, isNotice } = frame;
      const reportPose = (check) => report(check, time, `${player} of room ${room} is at ${x}, ${y}, ${z} in instance ${instance}`);
      const isInside = (axis) => min[axis] < frame[axis] - CENTER_M && frame[axis] - CENTER_M < max[axis];
      if (instance !== ARENA_INSTANCE || !isInside("x") || !isInside("y")) reportPose("wall");
      if (z < min.z - MAX_DEPTH_M) reportPose("floor");
      if (z > min.z + MAX_HEIGHT_M) reportPose("height");
      if (z < min.z + HOVER_HEIGHT_M) hoverStepCount = 0;
      else if (tick !== lastTick && !isNotice && ++hoverStepCount === MAX_HOVER_STEP_COUNT) reportPose("hover");
      lastTick = tick;
    }
  }
}
