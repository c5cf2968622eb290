// Counts what a run has exercised.
import { IMPORT } from "./imports.js";

function countValues(values) {
  const counts = {};
  for (const value of values) counts[value] = (counts[value] ?? 0) + 1;
  return counts;
}

function summarizeCity({ shardCount, logCounts, restore }) {
  if (!restore) return { shardCount, logCounts };
  const { objects, messages } = restore.former;
  const loanCount = [...messages.values()].filter(({ loan }) => loan).length;
  const sealedCount = [...objects.values()].filter(({ shard }) => shard < 0).length;
  return { shardCount, logCounts, cut: { objectCount: objects.size, messageCount: messages.size - loanCount, loanCount, sealedCount } };
}

export function summarizeRecord({ cities, faults, actions, sessions, visits, subjects, imports }) {
  const sumSessions = (getCount) => sessions.reduce((sum, session) => sum + getCount(session), 0);
  const attacks = actions.filter(({ name }) => name === "attack");
  const hitWeapons = new Set(cities.at(-1).export.hits.map(({ weapon }) => weapon));
  const classifyAttack = ({ values: { weapon, isObstructed, isAimed } }) =>
    `${isObstructed ? "obstructed" : "open"} ${isAimed ? "aimed" : "unaimed"} ${hitWeapons.has(weapon) ? "hit" : "miss"}`;
  return [{
    faultCount: faults.length,
    actionCount: actions.length,
    pageCount: actions.filter(({ detail }) => detail?.page).length,
    stateCount: sumSessions(({ frames }) => frames.reduce((sum, { states }) => sum + states.length, 0)),
    noticeCount: sumSessions(({ frames }) => frames.filter(({ isNotice }) => isNotice).length),
    eventGapCount: sumSessions(({ gapTimes }) => gapTimes.length),
    maxWaitMs: Math.round(actions.reduce((max, { sendTime, resultTime }) => Math.max(max, resultTime - sendTime), 0)),
    visitCount: visits.length,
    queuedVisitCount: visits.filter(({ queueTime }) => queueTime).length,
    movementViolations: countValues(sessions.flatMap(({ violationReasons }) => violationReasons)),
    attacks: countValues(attacks.map(classifyAttack)),
    erasureCount: subjects.filter(({ erasureTime }) => erasureTime).length,
    importCount: imports.length,
    partialImportCount: imports.filter(({ interruptedRowCount }) => interruptedRowCount < IMPORT.entryCount).length,
    importErrors: countValues(imports.flatMap(({ errors }) => errors)),
  }, ...cities.map(summarizeCity)].map((summary) => JSON.stringify(summary)).join("\n");
}
