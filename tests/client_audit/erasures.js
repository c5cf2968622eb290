// Users that save marked personal data, of whom staff erase every second one. The record has a `subject` for each.
import assert from "node:assert/strict";
import { sleep, waitUntil } from "../audit/support.js";
import { Visit } from "./visitors.js";
import { OUTPOSTS_M } from "./world.js";

const PRIORITY = 2;
const INTERVAL_MS = 2000;

// Returns the subject and its visit, which is online.
async function createSubject(cluster, record, random) {
  const number = record.subjects.length;
  const subject = { account: `subject_${number}_`, mark: `PERSONAL_${number}_` };
  record.subjects.push(subject);
  const visit = new Visit(cluster, record, subject.account, PRIORITY);
  await visit.client.ready;
  const [x, y] = random.drawElement(OUTPOSTS_M);
  const { actions, self } = visit.client;
  const results = await Promise.all([actions.call("write_personal_data", { mark: subject.mark, position: { x, y } }), actions.chat(`${subject.mark}chat`)]);
  assert.deepEqual(results.map(({ code }) => code), ["ok", "ok"]);
  subject.character = String(self.id);
  return { subject, visit };
}

// The console may be down or behind, so both requests are repeated.
export async function eraseSubject(cluster, subject) {
  const callApi = (...request) => cluster.callApi(...request).catch(() => ({}));
  const isErased = async () => (await callApi("log?command=erased")).body?.operations?.some((operation) => operation.arguments.characters.includes(subject.character));
  subject.requestTime = performance.now();
  await waitUntil(`the console erases ${subject.account}`, async () => [200, 202].includes((await callApi("erase", { account: subject.account })).status) || isErased());
  await waitUntil(`the staff log has the erasure of ${subject.account}`, isErased);
  subject.erasureTime = performance.now();
}

// The subjects are kept, erased while online, erased while offline and kept, in turn. `reader` is a resident.
export async function runErasures(cluster, record, random, reader, isRunning) {
  for (let count = 0; count < 4 || isRunning(); ++count) {
    const { subject, visit } = await createSubject(cluster, record, random);
    if (count % 4 === 1) visit.expectEnd();
    else await visit.logOut();
    if ([1, 2].includes(count % 4)) await eraseSubject(cluster, subject);
    if (count % 4 === 1) subject.staysOnline = await waitUntil("the session ends", () => !visit.client.isLoggedIn).then(() => false, () => true);
    subject.queryTime = performance.now();
    subject.profileCount = await reader.repeatAction("count_profiles", { number: record.subjects.indexOf(subject) });
    if (isRunning()) await sleep(INTERVAL_MS);
  }
}
