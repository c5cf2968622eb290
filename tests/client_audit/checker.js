// Checks a record, and then checks the checks: each must report its corruption of the record.
import { checkCombat } from "./combat_checks.js";
import { CORRUPTIONS } from "./corruptions.js";
import { checkErasures, checkImports } from "./export_checks.js";
import { checkLevels } from "./level_checks.js";
import { checkQueries } from "./query_checks.js";
import { checkQueue } from "./queue_checks.js";
import { checkSavedStates } from "./saved_state_checks.js";
import { summarizeRecord } from "./summary.js";
import { checkViews } from "./view_checks.js";

const MAX_WAIT_MS = 5000;
const MIN_SHEDDING_WAIT_MS = 2500; // From "Time dilation" in docs/reference/game.md. No client here exceeds its action rate.
const EVENT_RETENTION_MS = 20_000;
const SAMPLED_SESSION_COUNT = 8; // The corrupted records have only their frames, and those in the first city's arena.
// A machine that is short of CPU time can fail these without a wrong answer.
const TIMING_CHECKS = new Set(["input_wait", "stale_object", "deleted_object", "absent_object"]);

function checkSessions({ actions, sessions, faults }, report) {
  const outages = faults.filter(({ isOutage }) => isOutage);
  const deletions = new Map(actions.filter(({ name }) => name === "delete_row").map((action) => [action.values.token, action]));
  for (const { player, cityIndex, sequence, name, values, code, sendTime, resultTime } of actions) {
    const description = `${player} #${sequence} ${name} has the result ${code} after ${Math.round(resultTime - sendTime)} ms`;
    const mayBeDeleted = name === "update_row" && deletions.get(values.token)?.sendTime < resultTime;
    if (code !== "ok" && code !== "rate_limited" && !(code === "unknown_target" && mayBeDeleted)) report("result", sendTime, description);
    if (code === "rate_limited" && resultTime - sendTime < MIN_SHEDDING_WAIT_MS) report("unjustified_refusal", sendTime, description);
    // The limit holds for an unimpaired client and a single failure, so the stalls of its own link and the outages don't count.
    const { stalls } = sessions.find((session) => session.player === player && session.cityIndex === cityIndex);
    const stallMs = Math.max(0, ...[...stalls, ...outages].map(({ startTime, endTime }) => Math.min(endTime, resultTime) - Math.max(startTime, sendTime)));
    if (resultTime - sendTime - stallMs > MAX_WAIT_MS) report("input_wait", sendTime, description);
  }
  const savedBroadcasts = actions.filter(({ name, code }) => name === "broadcast" && code === "ok");
  for (const { player, cityIndex, events, gapTimes, secrets, endReason, frames } of sessions) {
    const broadcasts = new Map(savedBroadcasts.filter((action) => action.cityIndex === cityIndex).map((action) => [action.values.token, action]));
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

const CHECKERS = { queries: checkQueries, views: checkViews, sessions: checkSessions, savedStates: checkSavedStates, queue: checkQueue,
  levels: checkLevels, combat: checkCombat, imports: checkImports, erasures: checkErasures };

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

// Returns the checks that miss their corruption of the record.
function findIneffectiveChecks(record) {
  const isSampled = ({ room, cityIndex }, index) => index < SAMPLED_SESSION_COUNT || (room !== undefined && cityIndex === 0);
  const sample = { ...record, sessions: record.sessions.map((session, index) => (isSampled(session, index) ? session : { ...session, frames: session.frames.slice(0, 1) })) };
  return Object.entries(CORRUPTIONS).flatMap(([checkerName, corruptions]) => {
    const sampleViolations = findViolations(sample, [CHECKERS[checkerName]]);
    return Object.keys(corruptions).filter((check) => {
      if (check.includes("notice") && record.noticeBatchCount === 0) return false;
      const messages = findViolations(corruptions[check](sample), [CHECKERS[checkerName]]).get(check) ?? [];
      return messages.length <= (sampleViolations.get(check)?.length ?? 0);
    });
  });
}

// Prints the report. Returns the names of the violated checks, and of those that miss their corruption.
export function checkRecord(record) {
  const violations = findViolations(record, Object.values(CHECKERS));
  console.log(summarizeRecord(record));
  for (const [check, messages] of violations) {
    console.log([`${TIMING_CHECKS.has(check) ? "TIMING" : "WRONG"} ${check}: ${messages.length}`, ...messages.slice(0, 5)].join("\n  "));
  }
  return { violatedChecks: [...violations.keys()], ineffectiveChecks: findIneffectiveChecks(record) };
}
