// Checks each client's frames against those of all other clients. docs/reference/protocol.md has the promises.
const MAX_AXIS_ERROR_M = 1 / 64;
const MAX_DISTANCE_M = 312; // The far radius, its exit margin, and the viewpoint's error.
const MAX_VIEWPOINT_LAG_M = 16; // A viewpoint arrives only with a tile update.
const CLOSE_DISTANCE_M = 60; // An object at this distance can't leave the mid radius between two updates.
const MAX_AGE_MS = 1500;
const FAILOVER_MS = 5000;

const getDistance = (first, second) => Math.hypot(first.x - second.x, first.y - second.y);
const overlapsInterval = (intervals, startTime, endTime) => intervals.some((interval) => interval.startTime < endTime && startTime < interval.endTime);

// Returns for each object its states by tick, with the time of the first arrival at any client.
function collectTimelines(record, report) {
  const timelines = new Map();
  for (const { player, frames } of record.sessions) {
    for (const { states, time } of frames) {
      for (const state of states) {
        if (!timelines.has(state.id)) timelines.set(state.id, new Map());
        const timeline = timelines.get(state.id);
        const other = timeline.get(state.tick);
        if (other && (getDistance(other, state) > 0 || other.revision !== state.revision || String(other.links) !== String(state.links))) {
          report("view_agreement", time, `${player} has ${JSON.stringify(state)}, and another client ${JSON.stringify(other)}`);
        }
        if (!other || time < other.time) timeline.set(state.tick, { ...state, time });
      }
    }
  }
  return timelines;
}

// Returns for each object the intervals of its teleports and its deletion.
function collectDepartures(record) {
  const departures = new Map();
  for (const { name, values, sendTime, resultTime } of record.actions) {
    const ids = values.members ?? (values.isTeleport || name === "delete_row" ? [values.object] : []);
    for (const id of ids) departures.set(id, [...(departures.get(id) ?? []), { startTime: sendTime, endTime: resultTime, isDeletion: name === "delete_row" }]);
  }
  return departures;
}

class SessionChecker {
  view = new Map();
  lastTicks = new Map();
  timelineIndexes = new Map();

  constructor(session, context) {
    Object.assign(this, { session }, context);
  }

  reportState(check, frame, state) {
    this.report(check, frame.time, `${this.session.player} at ${frame.x.toFixed(1)}, ${frame.y.toFixed(1)}${frame.hasWelcome ? " in a welcome" : ""}: ${JSON.stringify(state)}`);
  }

  // Whether a fault or the client's own stall may delay its frames at `time`.
  isImpaired(time) {
    return overlapsInterval(this.faults, time - FAILOVER_MS, time) || overlapsInterval(this.session.stalls, time - MAX_AGE_MS, time);
  }

  hasDeparted(id, time) {
    return overlapsInterval(this.departures.get(id) ?? [], time - (this.isImpaired(time) ? FAILOVER_MS : MAX_AGE_MS), time);
  }

  applyFrame(frame) {
    const { view, lastTicks } = this;
    for (const id of frame.removedIds) {
      this.checkRemoval(frame, view.get(id));
      view.delete(id);
    }
    for (const state of frame.states) {
      const mayRepeatTick = frame.hasWelcome || frame.hasDefinition || !view.has(state.id);
      if (state.tick < lastTicks.get(state.id) + (mayRepeatTick ? 0 : 1)) this.reportState("tick_order", frame, { ...state, lastTick: lastTicks.get(state.id) });
      lastTicks.set(state.id, state.tick);
      view.set(state.id, state);
    }
    for (const state of frame.states) {
      // A rider has the position of its vehicle.
      const members = state.links.map((id) => view.get(id)).filter(Boolean);
      if (members.some((member) => !member.links.includes(state.id) || getDistance(member, state) > 0)) this.reportState("coupled_group", frame, [state, ...members]);
      if (getDistance(state, frame) > MAX_DISTANCE_M + MAX_VIEWPOINT_LAG_M) this.reportState("view_radius", frame, state);
    }
    const own = view.get(this.session.character);
    if (!own || Math.max(Math.abs(own.x - frame.x), Math.abs(own.y - frame.y)) > MAX_AXIS_ERROR_M) this.reportState("position_error", frame, own);
  }

  // docs/internals/gateways.md lets a first frame lack the objects of a silent shard, if it says so.
  checkRemoval(frame, state) {
    const { time } = frame;
    if (!state || time < this.startTime || this.hasDeparted(state.id, time) || this.hasDeparted(this.session.character, time)) return;
    if (frame.hasWelcome && frame.isIncomplete && this.shardCount > 1 && overlapsInterval(this.faults, time - FAILOVER_MS, time)) return;
    const laterStates = this.sortedTimelines.get(state.id).filter((other) => other.tick >= state.tick && other.time < time + 300);
    if (laterStates.every((other) => getDistance(other, frame) < CLOSE_DISTANCE_M)) this.reportState(frame.hasWelcome ? "incomplete_welcome" : "flicker", frame, state);
  }

  checkFreshness(frame) {
    const minTime = frame.time - MAX_AGE_MS;
    for (const [id, timeline] of this.sortedTimelines) {
      let index = this.timelineIndexes.get(id) ?? -1;
      while (timeline[index + 1]?.time < minTime) ++index;
      this.timelineIndexes.set(id, index);
      if (index < 0) continue;
      const state = this.view.get(id);
      const departures = this.departures.get(id) ?? [];
      const isDeleted = departures.some(({ isDeletion, endTime }) => isDeletion && endTime < minTime);
      if (state) {
        if (isDeleted) this.reportState("deleted_object", frame, state);
        else if (state.tick < timeline[index].tick) this.reportState("stale_object", frame, state);
      } else if (!isDeleted && !overlapsInterval(departures, timeline[index].time - FAILOVER_MS, frame.time) && !this.hasDeparted(this.session.character, frame.time)) {
        // Without a later state, the object may have left every view.
        const nextState = getDistance(timeline[index], frame) < CLOSE_DISTANCE_M && timeline.find(({ time }) => time > frame.time);
        if (nextState && nextState.time < frame.time + MAX_AGE_MS && getDistance(nextState, frame) < CLOSE_DISTANCE_M) {
          this.reportState("absent_object", frame, timeline[index]);
        }
      }
    }
  }
}

function checkInstance(record, report) {
  const sortedTimelines = new Map([...collectTimelines(record, report)].map(([id, timeline]) => [id, [...timeline.values()].sort((first, second) => first.tick - second.tick)]));
  const { faults, startTime, shardCount } = record;
  const context = { report, faults, startTime, shardCount, sortedTimelines, departures: collectDepartures(record) };
  for (const session of record.sessions) {
    const checker = new SessionChecker(session, context);
    let nextSampleTime = startTime + MAX_AGE_MS;
    for (const frame of session.frames) {
      checker.applyFrame(frame);
      if (frame.time < nextSampleTime || checker.isImpaired(frame.time)) continue;
      nextSampleTime = frame.time + 500;
      checker.checkFreshness(frame);
    }
  }
}

export function checkViews(record, report) {
  for (const [cityIndex, { startTime, shardCount }] of record.cities.entries()) {
    for (const isInArena of [false, true]) {
      const sessions = record.sessions.filter((session) => session.cityIndex === cityIndex && (session.room !== undefined) === isInArena);
      checkInstance({ ...record, startTime, shardCount, sessions }, report);
    }
  }
}
