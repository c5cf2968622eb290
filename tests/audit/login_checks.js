// Checks how long a login's inputs waited, and how its connections and its session ended.
import { isRangedAction, parseAction } from "./game_rules.js";
import { isFundAction } from "./script_rules.js";

export function getSessionName({ loginEpoch, account }) {
  return `login ${loginEpoch} of ${account}`;
}

export class LoginChecks {
  // The receive time of each of session.moves, in order.
  moveTimes = [];
  // { time, code } by sequence.
  results = new Map();

  constructor(session, observer) {
    Object.assign(this, { session, name: getSessionName(session) }, observer);
  }

  finish(faults) {
    const { end, startTime, frames, moves, actions, character, account } = this.session;
    const inputs = [
      {
        text: "the login",
        time: startTime,
        resultTime: frames[0]?.time,
        listNeededShards: (endTime) => [0, ...this.listStateShards(this.findCharacter(account), startTime, endTime)],
      },
      ...moves.map(({ sequence, time, velocity }, index) => ({
        text: `move ${sequence}`,
        time,
        resultTime: this.moveTimes[index],
        listNeededShards: (endTime, fault) => [
          ...this.listShards(character, time, endTime),
          ...this.listInputDoorShards({ id: character, velocity }, time, endTime, fault),
        ],
      })),
      ...actions.map((action) => ({
        text: `action ${action.sequence}`,
        time: action.time,
        resultTime: this.results.get(action.sequence)?.time,
        listNeededShards: (endTime, fault) => this.#listActionShards(action, endTime, fault),
      })),
    ];
    for (const { text, time, resultTime, listNeededShards } of inputs) {
      const endTime = resultTime ?? end.time;
      const describe = () => `${text} of ${this.name}`;
      this.checkDelay("P8", describe, time, endTime, (fault) => listNeededShards(endTime, fault));
      for (const { majorityStopTime, majorityResumeTime, shard } of faults) {
        if (!(time > majorityStopTime && time < majorityResumeTime)) continue;
        const shards = this.listShards(character, time, endTime);
        if (shards.length === 0 || shards.some((other) => other !== shard)) continue;
        this.count("input while a majority is stopped");
        if (resultTime < majorityResumeTime)
          this.report("P1", `${describe()} is saved while a majority is stopped`);
      }
    }
    const isDrained = this.session.isFinal || end.reason === "REASON_LOGGED_OUT";
    if (isDrained && actions.some(({ sequence }) => !this.results.has(sequence))) {
      this.report("P8", `${this.name} ends with ${end.reason}, and an action has no result`);
    }
    this.#checkConnections();
  }

  // An action also needs the shards of the earlier actions that it queued behind.
  #listActionShards({ sequence, time }, endTime, fault) {
    const { character, actions } = this.session;
    const queuedActions = actions
      .filter((sent) => sent.sequence <= sequence && !(this.results.get(sent.sequence)?.time < time))
      .map(({ bytes }) => parseAction(bytes));
    return [
      ...[character, ...queuedActions.map(this.findOtherParty)].flatMap((id) => this.listStateShards(id, time, endTime)),
      ...queuedActions
        .filter(isRangedAction)
        .flatMap(({ target }) => this.listInputDoorShards({ id: character, target }, time, endTime, fault)),
      ...(queuedActions.some(isFundAction) ? [0] : []),
    ];
  }

  #checkConnections() {
    const { end, requestedEnd, isReplacementRequested, connectionLosses } = this.session;
    this.count(end.reason);
    // The next gateway may see the saved logout before the repeated request. An input timeout takes 40 s.
    const isRelayedLogout = this.session.hasSwitchedDuringLogout && end.time - this.session.logoutTime <= 5000;
    if (
      end.reason !== requestedEnd &&
      !(end.reason === "REASON_EXPIRED" && isRelayedLogout) &&
      !(end.reason === "REASON_REPLACED" && isReplacementRequested)
    ) {
      const report = end.reason === "REASON_EXPIRED" ? this.reportTiming : this.report;
      report("P6", `${this.name} ends with ${end.reason} (${end.detail})`, end.time);
    }
    if (this.session.advisedSwitchCount > 0) this.count("advised switch");
    for (const { address, time, detail } of connectionLosses) {
      const isExplained = this.listFaults(time, time).some(
        (fault) => fault.address === address || fault.stopsEveryProcess || fault.isExternal,
      );
      if (!isExplained)
        this.reportTiming("P6", `${this.name} loses the healthy ${address} (${detail})`, time);
    }
  }
}
