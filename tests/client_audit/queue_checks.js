// Checks the limit of online players and the order of the queue. docs/guides/users.md has the promises.
import { VISITOR_SLOT_COUNT } from "./world.js";

const listOnlineVisits = (visits, time) => visits.filter(({ readyTime, endTime }) => readyTime <= time && time <= endTime);

// Returns a time before which `visit` had no slot: its start, or the last time that others had them all.
function findEarliestGrantTime(visits, visit) {
  const others = visits.filter((other) => other !== visit && visit.startTime < other.endTime && other.readyTime < visit.readyTime);
  const fullTimes = others.map(({ endTime }) => endTime).filter((time) => time < visit.readyTime && listOnlineVisits(others, time).length >= VISITOR_SLOT_COUNT);
  return Math.max(visit.startTime, ...fullTimes);
}

// A login that precedes an admitted one has its slot too, although its client may not know that yet.
export function checkQueue({ visits }, report) {
  for (const visit of visits) {
    const { account, priority, startTime, readyTime, error } = visit;
    if (error) report("login_failure", startTime, `${account}: ${error}`);
    if (!readyTime) continue;
    const freeSlotCount = VISITOR_SLOT_COUNT - listOnlineVisits(visits, readyTime).length;
    if (freeSlotCount < 0) report("player_limit", readyTime, `${account} is online with ${-freeSlotCount} players too many`);
    if (freeSlotCount < 0 || visit.mayKeepSlot) continue;
    const grantTime = findEarliestGrantTime(visits, visit);
    const predecessors = visits.filter((other) => other.readyTime > readyTime &&
      (other.priority > priority ? other.queueTime < grantTime : other.priority === priority && other.queueTime < startTime));
    if (predecessors.length <= freeSlotCount) continue;
    const check = predecessors.some((other) => other.priority > priority) ? "queue_priority" : "queue_order";
    report(check, readyTime, `${JSON.stringify(visit)} overtakes ${JSON.stringify(predecessors)}`);
  }
}
