// Checks the clients' histories and the saved logs against the promises.
import { ActionChecks } from "./action_checks.js";
import { getPositions } from "./client.js";
import { ClockChecks } from "./clock_checks.js";
import { listDoorShards } from "./door_shards.js";
import { EventChecks } from "./event_checks.js";
import { findOtherParty } from "./game_rules.js";
import { HistoryChecks } from "./history_checks.js";
import { Replay } from "./replay.js";
import { mergeLogs } from "./saved_log.js";
import { DistrictState, ReplayState } from "./saved_state.js";
import { decodeMessage } from "./schema.js";
import { ScriptChecks } from "./script_checks.js";
import { SessionChecks } from "./session_checks.js";
import { Timeline } from "./timeline.js";

// `evidence` has the fields of a run's record (record.js), and:
//   logs         for each shard its saved DumpEntry messages, as an array or asynchronously
//   checkpoints  { shard, index, bytes } or { shard, index, state } of every replica
//   decodeFrames a function from a session to its decoded frames
//   lastCityId   the highest id of the initial world, if `logs` omits its objects
// For a session with isOmitted, only the actions are used.
export async function checkEvidence(evidence, findings) {
  const { logs, checkpoints, sessions, decodeFrames, shardCount, isScripted } = evidence;
  const { report, reportTiming, count, checkDelay, listFaults } = findings;
  const timeline = new Timeline();
  const observer = {
    ...{ report, reportTiming, count, checkDelay, listFaults },
    listShards: (...range) => (shardCount > 1 ? timeline.listShards(...range) : [0]),
    listStateShards: (...range) => (shardCount > 1 ? timeline.listStateShards(...range) : [0]),
    listInputDoorShards: (...query) => listDoorShards(timeline, replay.definition.districts ?? [], ...query),
    findOtherParty: (action) => findOtherParty(replay, action),
    findCharacter: (account) => sessions.find((session) => session.account === account && session.character)?.character,
  };
  const handleChange = (...change) => isScripted && timeline.addVersion(replay, ...change);
  const handleTransaction = (transaction, applyTransaction) => {
    eventChecks.checkTransaction(transaction);
    actionChecks.checkTransaction(transaction, applyTransaction);
    for (const checks of scriptedChecks) checks.checkTransaction(transaction);
  };
  const handleStep = (batch, clockRate) => {
    clockChecks.checkStep(batch);
    if (isScripted) scriptChecks.postponeGameTimers(batch, clockRate);
  };
  const replay = new Replay(
    { ...observer, handleChange, handleStep, handleTransaction },
    evidence.lastCityId,
  );
  const actionChecks = new ActionChecks(evidence, replay, observer);
  const clockChecks = new ClockChecks(replay, observer);
  const eventChecks = new EventChecks(evidence, replay, timeline, observer);
  const scriptChecks = new ScriptChecks(evidence.reloads, replay, observer);
  const scriptedChecks = isScripted
    ? [scriptChecks, new HistoryChecks(evidence, replay, observer)]
    : [];
  const checkedSessions = sessions.filter(({ isOmitted }) => !isOmitted);
  const createCursor = (session, savedState) => {
    const frames = decodeFrames(session)[Symbol.iterator]();
    const checks = new SessionChecks(session, savedState, actionChecks.savedActions, observer);
    return { frames, checks, next: frames.next().value };
  };
  const lastIndexes = new Map();
  const isSaved = ({ frame }) =>
    [...getPositions(frame)].every(([shard, index]) => index <= lastIndexes.get(shard));
  const checkSavedFrames = (cursor) => {
    for (; cursor.next && isSaved(cursor.next); cursor.next = cursor.frames.next().value) {
      cursor.checks.checkFrame(cursor.next);
    }
  };

  // With one shard the frames are checked during the replay, and with several after it.
  let cursors =
    shardCount > 1
      ? []
      : checkedSessions.map((session) => createCursor(session, new ReplayState(replay)));
  for await (const entry of mergeLogs(logs, replay.crossings)) {
    const [shard, index] = [entry.shard, Number(entry.index)];
    findings.position = `at index ${index} of shard ${shard}`;
    lastIndexes.set(shard, index);
    try {
      replay.applyEntry(entry);
    } catch (error) {
      // As when an entry names an object that no earlier entry has created.
      report("P3", `the entry can't be replayed: ${error.stack}`);
      return;
    }
    actionChecks.handleEntry();
    for (const checkpoint of checkpoints) {
      if (checkpoint.index !== index || checkpoint.shard !== shard) continue;
      replay.checkCheckpoint(checkpoint.state ?? decodeMessage("ShardState", checkpoint.bytes));
    }
    for (const cursor of cursors)
      if (Number(cursor.next?.frame.index) <= index) checkSavedFrames(cursor);
  }
  replay.finish(evidence.endTime);
  for (const checks of scriptedChecks) checks.finish();
  if (shardCount > 1) {
    cursors = checkedSessions.map((session) =>
      createCursor(session, new DistrictState(replay, timeline)),
    );
    cursors.forEach(checkSavedFrames);
  }
  for (const { checks, next } of cursors) {
    if (next)
      report(
        "P2",
        `${checks.name} has a frame at the unsaved positions ${[...getPositions(next.frame)].join(" ")}`,
        next.time,
      );
    checks.login.finish(findings.faults);
  }
  for (const session of checkedSessions) eventChecks.checkSession(session);
}
