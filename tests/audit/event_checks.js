// Checks the promises of docs/guides/events.md, and that no client gets another's private text.
import { listChannels, parseAction } from "./game_rules.js";
import { getSessionName } from "./login_checks.js";
import { getDistanceInMeters } from "./object_state.js";
import { QUANTA_PER_METER, decodeValue } from "./schema.js";
import { getOrInsert } from "./support.js";
import { countLeading } from "./timeline.js";

const CHAT_RADIUS = 20 * QUANTA_PER_METER;
const RETENTION_MS = 15_000;
const MAX_DELIVERY_DELAY_MS = 5000;
// A gateway's copy of a character may lag its last frame's by this much.
const MAX_STATE_LAG_MS = 1000;
// An event for everybody or for one character overtakes a channel event that has waited this long.
const ORDERING_TIMEOUT_MS = 2000;

function isUnconditional({ channel, character }) {
  return channel === "*" || character !== undefined;
}

// Returns when the first event arrived that must follow `saved`, or Infinity. `lanes` has the
// receipts of each lane of each stream, in ascending order.
function findSuccessorTime(lanes, saved, orderingTimeoutMs = ORDERING_TIMEOUT_MS) {
  const [conditionalTime, unconditionalTime] = ["conditional", "unconditional"].map((lane) => {
    const received = lanes.get(`${saved.stream}:${lane}`) ?? [];
    return received[countLeading(received, ({ order }) => order <= saved.order)]?.time ?? Infinity;
  });
  const mayBeOvertaken = !isUnconditional(saved) && unconditionalTime - saved.time >= orderingTimeoutMs;
  return mayBeOvertaken ? conditionalTime : Math.min(conditionalTime, unconditionalTime);
}

export class EventChecks {
  #savedEvents = new Map(); // By id.
  #eventCountOfRecord = 0;
  #recordId;
  #teleportsOfRecord = []; // Up to the current transaction, as partial versions.
  #channelLists = new Map();
  #membershipChanges = new Map(); // By character.

  constructor({ sessions }, replay, timeline, observer) {
    Object.assign(this, { sessions, replay, timeline }, observer);
  }

  // Runs before the transaction is applied.
  checkTransaction(transaction) {
    const { shard, index, wallTime: time } = this.replay;
    const { actor, action, result, events = [] } = transaction;
    if (this.#recordId !== `${shard}:${index}`) {
      this.#eventCountOfRecord = 0;
      this.#teleportsOfRecord = [];
    }
    for (const { update } of transaction.operations ?? []) {
      if (!update?.pose) continue;
      const { x = 0, y = 0, z = 0 } = update.pose.position ?? {};
      const otherTeleports = this.#teleportsOfRecord.filter(({ id }) => id !== update.object);
      this.#teleportsOfRecord = [...otherTeleports, { id: update.object, x, y, z }];
    }
    this.#recordId = `${shard}:${index}`;
    for (const event of events) {
      const id = `${this.#recordId}:${this.#eventCountOfRecord++}`;
      const stream = `${shard}:${event.area ? "area" : "city"}`;
      this.#savedEvents.set(id, {
        ...event,
        id,
        stream,
        shard,
        index: Number(index),
        order: this.#savedEvents.size,
        actor,
        time,
        teleports: event.area ? this.#teleportsOfRecord : [],
        localMembers: event.channel ? this.#listLocalMembers(event.channel) : [],
      });
    }
    if (action === "chat" && !result) this.#checkChat(transaction);
    if (action?.endsWith("_channel") && !result) {
      const { name: channel } = parseAction(transaction.arguments).fields;
      const sendTime = this.sessions
        .filter(({ character }) => character === actor)
        .flatMap(({ actions }) => actions)
        .findLast((sent) => String(sent.sequence) === transaction.action_sequence && sent.time <= time)?.time;
      const barrierIndexes = transaction.membership_changes?.[0].version.barrier_indexes?.map(Number) ?? [];
      getOrInsert(this.#membershipChanges, actor, () => []).push({ action, channel, time, sendTime, barrierIndexes });
    }
  }

  checkSession(session) {
    const name = getSessionName(session);
    const receiveTimes = new Map();
    const lanes = new Map();
    for (const { time, frame } of session.frames) {
      for (const event of frame.events ?? []) {
        const id = `${event.shard ?? 0}:${event.index}:${event.position ?? 0}`;
        const saved = this.#savedEvents.get(id);
        const report = (promise, text) =>
          this.report(promise, `${name} gets ${event.name} ${id} ${text}`, time);
        if (["name", "payload", "channel", "actor"].some((key) => event[key] !== saved?.[key])) {
          report("event content", "with unsaved contents");
          continue;
        }
        const lane = isUnconditional(saved) ? "unconditional" : "conditional";
        const received = getOrInsert(lanes, `${saved.stream}:${lane}`, () => []);
        if (receiveTimes.has(id)) report("event once", "twice");
        else if (findSuccessorTime(lanes, saved) < Infinity)
          report("event order", "after a later event of its stream");
        else if (findSuccessorTime(lanes, saved, this.#getOrderingTimeoutMs(saved)) < Infinity)
          this.reportTiming("event order", `${name} gets ${event.name} ${id} after a later event, without a fault`, time);
        receiveTimes.set(id, time);
        received.push({ order: saved.order, time });
        const versions = this.#listPossibleVersions(session, saved.time, time);
        // A borrowed character's teleport counts for the events of its record, before any version has it.
        versions.push(...saved.teleports.filter((teleport) => teleport.id === session.character));
        if (!versions.some((version) => this.#isEntitled(version, saved)))
          report("event audience", "outside its audience");
      }
    }
    this.#checkCompleteness(session, receiveTimes, lanes);
    for (const secret of session.secrets) {
      if (secret === `secret-controller-${session.character}`) this.count("own controller field");
      else this.report("privacy", `${name} gets the text ${secret}`);
    }
  }

  // Returns the members whose joins and leaves the current shard's log orders against its events.
  #listLocalMembers(channel) {
    return [...this.#membershipChanges.keys()].filter((id) => {
      const character = this.replay.objects.get(id);
      return character?.shard === this.replay.shard && character.borrower === "0" && listChannels(character).includes(channel);
    });
  }

  #checkChat({ actor, arguments: bytes, events = [] }) {
    const { text, channel } = parseAction(bytes).fields;
    const [{ payload, area, channel: savedChannel } = {}] = events;
    const { x = 0, y = 0, z = 0 } = area?.center ?? {};
    const isAtSpeaker =
      area?.radius === CHAT_RADIUS &&
      getDistanceInMeters({ x, y, z }, this.replay.objects.get(actor)) === 0;
    if (
      events.length !== 1 ||
      decodeValue(payload).text !== text ||
      (channel ? savedChannel !== channel : !isAtSpeaker)
    ) {
      this.report(
        "event content",
        `the chat "${text}" of ${actor} is saved with another text or audience`,
      );
    }
  }

  // The versions of the character by which a gateway may have decided between the two times.
  #listPossibleVersions({ character, frames }, saveTime, endTime) {
    const lastFrame = frames[countLeading(frames, ({ time }) => time <= saveTime) - 1];
    const stateTime = lastFrame ? lastFrame.time - (lastFrame.frame.log_silence_ms ?? 0) : saveTime;
    return this.timeline.listVersions(
      character,
      stateTime - MAX_STATE_LAG_MS,
      endTime + MAX_STATE_LAG_MS / 10,
    );
  }

  #isEntitled(version, { area, channel, character }) {
    if (area) {
      const { x = 0, y = 0, z = 0 } = area.center ?? {};
      return getDistanceInMeters(version, { x, y, z }) <= area.radius / QUANTA_PER_METER;
    }
    if (!channel) return character === version.id;
    const channels = getOrInsert(this.#channelLists, version.controller_state, () =>
      listChannels(version),
    );
    return channel === "*" || channels.includes(channel);
  }

  // Without a fault, no event waits long enough to be overtaken.
  #getOrderingTimeoutMs({ time }) {
    return this.listFaults(time, time + ORDERING_TIMEOUT_MS).length > 0 ? ORDERING_TIMEOUT_MS : Infinity;
  }

  // A removal takes effect between its sending and its save, at its barrier in the event's shard.
  #hasRemovalUntil(character, saved, endTime) {
    return (this.#membershipChanges.get(character) ?? []).some(
      ({ action, channel, time, sendTime, barrierIndexes }) =>
        action === "leave_channel" &&
        channel === saved.channel &&
        time >= saved.time - MAX_STATE_LAG_MS &&
        (time <= endTime || (sendTime <= endTime && barrierIndexes[saved.shard] < saved.index)),
    );
  }

  // A gateway that has subscribed to a restarted replica reports that restart at the switch of an
  // earlier login.
  #hasGapCause({ startTime }, time, isSwitch) {
    return (
      (isSwitch && this.listFaults(startTime, time).some(({ role }) => role === "replica")) ||
      this.listFaults(time, time).some(({ role }) => role !== "simulation" && role !== "console")
    );
  }

  #isFaultActive(time) {
    return this.listFaults(time, time + MAX_STATE_LAG_MS).some(({ endTime }) => time <= endTime + MAX_STATE_LAG_MS);
  }

  #hasOutage(startTime, endTime) {
    return this.listFaults(startTime, endTime).some((fault) => fault.exceedsSingleFailure || fault.isExternal);
  }

  // An event is required if the character is in its audience from its save until a later event of
  // its stream arrives, or else for the whole retention time, and no frame reports a gap. A removal
  // after the save excuses no silent loss of a channel event. Within a shard the log's order decides
  // that, and between shards the time, unless a fault can have delayed the save.
  #checkCompleteness(session, receiveTimes, lanes) {
    const { frames, character, end } = session;
    const name = getSessionName(session);
    const gapTimes = frames.filter(({ frame }) => frame.has_event_gap).map(({ time }) => time);
    if (gapTimes.length > 0) this.count("login with an event gap");
    for (const { time, frame } of frames) {
      if (frame.has_event_gap && !this.#hasGapCause(session, time, frame.welcome && frame !== frames[0].frame))
        this.reportTiming("event gap", `${name} gets a gap without a cause`, time);
    }
    for (const saved of this.#savedEvents.values()) {
      if (!(saved.time > frames[0]?.time + MAX_STATE_LAG_MS / 10 && saved.time < end.time))
        continue;
      if (!saved.area && !saved.channel && saved.character !== character) continue;
      const nextTime = receiveTimes.get(saved.id) ?? findSuccessorTime(lanes, saved, this.#getOrderingTimeoutMs(saved));
      const endTime = nextTime < Infinity ? nextTime : saved.time + RETENTION_MS + MAX_DELIVERY_DELAY_MS;
      if (endTime > end.time) continue;
      const isSaveTimeExact = saved.channel && !this.#isFaultActive(saved.time);
      const audienceEndTime = isSaveTimeExact ? saved.time + MAX_STATE_LAG_MS / 10 : endTime;
      // No version shows a leave that a join of the same batch undoes.
      const isAudienceStable =
        !this.#hasRemovalUntil(character, saved, audienceEndTime) &&
        this.#listPossibleVersions(session, saved.time, audienceEndTime).every((version) =>
          this.#isEntitled(version, saved),
        );
      if (!isAudienceStable && !saved.localMembers.includes(character)) continue;
      if (receiveTimes.has(saved.id)) {
        this.count(
          `required ${saved.area ? "area" : saved.channel ? "channel" : "character"} event`,
        );
      } else if (gapTimes.some((time) => time >= saved.time && time <= endTime)) {
        this.count("event lost in a reported gap");
        const deadline = saved.time + MAX_DELIVERY_DELAY_MS;
        if (!this.#hasOutage(saved.time, deadline))
          this.reportTiming("event loss", `${name} gets a gap instead of ${saved.name} ${saved.id}`, saved.time);
      } else {
        this.report(
          "event loss",
          `${name} never gets ${saved.name} ${saved.id} of stream ${saved.stream}`,
          saved.time,
        );
      }
    }
  }
}
