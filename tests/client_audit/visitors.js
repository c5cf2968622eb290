// Users that compete for the slots that the residents leave. The record has a `visit` for each of their logins.
import { sleep, waitUntil } from "../audit/support.js";
import { VISITOR_SLOT_COUNT } from "./world.js";

const VISITOR_COUNT = 5;
// Above the 46 s for which a lost session keeps its slot.
const ADMISSION_TIMEOUT_MS = 70_000;

export class Visit {
  // `entry` gets queueTime at the first position, and is certainly online from readyTime to endTime.
  constructor(cluster, record, account, priority) {
    const mayKeepSlot = record.visits.findLast((visit) => visit.account === account)?.isLogoutConfirmed === false;
    const entry = (this.entry = { account, priority, mayKeepSlot, startTime: performance.now() });
    record.visits.push(entry);
    this.client = cluster.startClient(account, { claims: { priority }, onQueue: () => (entry.queueTime ??= performance.now()) });
    this.client.ready.then(() => (entry.readyTime = performance.now()), () => {});
    this.client.on("end", ({ message }) => entry.endTime || (entry.error = message));
  }

  // Returns whether it is online.
  waitForLogin() {
    return this.client.ready.then(() => true, () => false);
  }

  expectEnd() {
    this.entry.endTime ??= performance.now();
  }

  async logOut() {
    this.expectEnd();
    await this.client.logout();
    this.entry.isLogoutConfirmed = !(await this.client.ended).detail.includes("not confirmed");
  }
}

export function runVisitors(cluster, record, random, isRunning) {
  return Promise.all(Array.from({ length: VISITOR_COUNT }, async (_, index) => {
    while (isRunning()) {
      const visit = new Visit(cluster, record, `visitor_${index}`, random.drawInteger(0, 4) ? 0 : 1);
      await visit.waitForLogin();
      await sleep(400 * random.drawFraction());
      await visit.logOut();
      await sleep(random.drawElement([0, 300]));
    }
  }));
}

// Fills every slot, so that none has leaked. Three logins then wait, the last with a higher priority, and take one slot in turn.
export async function runQueueScenario(cluster, record) {
  const startVisit = (name, priority = 0) => new Visit(cluster, record, `${name}_${record.cities.length}`, priority);
  const holders = Array.from({ length: VISITOR_SLOT_COUNT }, (_, index) => startVisit(`holder_${index}`));
  const waiters = [];
  try {
    await waitUntil("every slot is filled", () => holders.every(({ entry }) => entry.readyTime), ADMISSION_TIMEOUT_MS);
    for (const [name, priority] of [["early", 0], ["late", 0], ["urgent", 1]]) {
      const { entry } = waiters[waiters.push(startVisit(name, priority)) - 1];
      await waitUntil(`${entry.account} has a position`, () => entry.queueTime ?? entry.readyTime);
    }
    await holders[0].logOut();
    await Promise.all(waiters.map(async (visit) => {
      await waitUntil(`${visit.entry.account} has a slot`, () => visit.entry.readyTime, ADMISSION_TIMEOUT_MS);
      await visit.logOut();
    }));
  } catch (error) {
    record.visits.at(-1).error = error.message;
  }
  await Promise.all([...holders, ...waiters].map((visit) => visit.logOut()));
}
