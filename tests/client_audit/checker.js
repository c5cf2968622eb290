// Checks a record, and then checks the checks: each must report its corruption of the record.
import { CORRUPTIONS } from "./corruptions.js";
import { checkQueries } from "./query_checks.js";
import { checkViews } from "./view_checks.js";

const MAX_WAIT_MS = 5000;
const EVENT_RETENTION_MS = 20_000;
const SAMPLED_SESSION_COUNT = 3; // The corrupted records have only their frames.
// A machine that is short of CPU time can fail these without a wrong answer.
const TIMING_CHECKS = new Set(["input_wait", "stale_object", "deleted_object", "absent_object"]);

function checkSessions({ actions, sessions }, report) {
  const deletions = new Map(actions.filter(({ name }) => name === "delete_row").map((action) => [action.values.token, action]));
  for (const { player, sequence, name, values, code, sendTime, resultTime } of actions) {
    const description = `${player} #${sequence} ${name} has the result ${code} after ${Math.round(resultTime - sendTime)} ms`;
    const mayBeDeleted = name === "update_row" && deletions.get(values.token)?.sendTime < resultTime;
    if (code !== "ok" && code !== "rate_limited" && !(code === "unknown_target" && mayBeDeleted)) report("result", sendTime, description);
    // The limit holds for an unimpaired client, so the stalls of its own link don't count.
    const { stalls } = sessions.find((session) => session.player === player);
    const stallMs = Math.max(0, ...stalls.map(({ startTime, endTime }) => Math.min(endTime, resultTime) - Math.max(startTime, sendTime)));
    if (resultTime - sendTime - stallMs > MAX_WAIT_MS) report("input_wait", sendTime, description);
  }
  const broadcasts = new Map(actions.filter(({ name, code }) => name === "broadcast" && code === "ok").map((action) => [action.values.token, action]));
  for (const { player, events, gapTimes, secrets, endReason, frames } of sessions) {
    const endTime = frames.at(-1).time;
    const tokens = new Set(events);
    if (endReason) report("session_end", endTime, `${player}: ${endReason}`);
    if (String(secrets) !== player) report("privacy", endTime, `${player} received the secrets of [${secrets}]`);
    if (tokens.size < events.length || events.some((token) => !broadcasts.has(token))) report("extra_event", endTime, `${player} has a repeated or unsaved event`);
    for (const [token, { sendTime, resultTime }] of broadcasts) {
      if (tokens.has(token) || gapTimes.some((time) => sendTime < time && time < resultTime + EVENT_RETENTION_MS)) continue;
      report("missing_event", resultTime, `${player} has neither event ${token} nor a gap`);
    }
  }
}

const CHECKERS = { queries: checkQueries, views: checkViews, sessions: checkSessions };

// Returns the messages by check.
function findViolations(record, checkers) {
  const violations = new Map();
  const formatSeconds = (durationMs) => `${(durationMs / 1000).toFixed(2)} s`;
  const report = (check, time, message) => {
    const fault = record.faults.findLast(({ startTime }) => startTime <= time);
    if (!violations.has(check)) violations.set(check, []);
    violations.get(check).push(`${message} (at ${formatSeconds(time)}${fault ? `, ${formatSeconds(time - fault.startTime)} after ${fault.faultName} of ${fault.name}` : ""})`);
  };
  for (const runChecker of checkers) runChecker(record, report);
  return violations;
}

// Prints the report. Returns the names of the violated checks, and of those that miss their corruption.
export function checkRecord(record) {
  const violations = findViolations(record, Object.values(CHECKERS));
  const sumSessions = (getCount) => record.sessions.reduce((sum, session) => sum + getCount(session), 0);
  console.log(JSON.stringify({
    faultCount: record.faults.length,
    actionCount: record.actions.length,
    pageCount: record.actions.filter(({ detail }) => detail?.page).length,
    stateCount: sumSessions(({ frames }) => frames.reduce((sum, { states }) => sum + states.length, 0)),
    threadMoveCount: sumSessions(({ threadMoveCount }) => threadMoveCount),
    eventGapCount: sumSessions(({ gapTimes }) => gapTimes.length),
    maxWaitMs: Math.round(record.actions.reduce((max, { sendTime, resultTime }) => Math.max(max, resultTime - sendTime), 0)),
  }));
  for (const [check, messages] of violations) {
    console.log([`${TIMING_CHECKS.has(check) ? "TIMING" : "WRONG"} ${check}: ${messages.length}`, ...messages.slice(0, 5)].join("\n  "));
  }
  const sample = { ...record, sessions: record.sessions.map((session, index) => (index < SAMPLED_SESSION_COUNT ? session : { ...session, frames: session.frames.slice(0, 1) })) };
  const sampleViolations = findViolations(sample, Object.values(CHECKERS));
  const ineffectiveChecks = Object.entries(CORRUPTIONS).flatMap(([checkerName, corruptions]) => Object.keys(corruptions).filter((check) => {
    const messages = findViolations(corruptions[check](sample), [CHECKERS[checkerName]]).get(check) ?? [];
    return messages.length <= (sampleViolations.get(check)?.length ?? 0);
  }));
  return { violatedChecks: [...violations.keys()], ineffectiveChecks };
}
