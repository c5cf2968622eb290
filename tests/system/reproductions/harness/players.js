// Actions and observations of a client.
import assert from "node:assert/strict";
import { inspect } from "node:util";
import { sleep, waitUntil } from "../../../audit/support.js";

// Returns the action's result code, "no_result" after `timeoutMs`, or "ended:" and the session's end reason.
export function awaitResultCode(action, timeoutMs = 60_000) {
  const code = action.then((result) => result.code, (error) => (error.reason ? `ended:${error.reason}` : Promise.reject(error)));
  return Promise.race([code, sleep(timeoutMs, "no_result")]);
}

export async function requireOk(action) {
  const result = await action;
  assert.ok(result.isOk, `expected the result ok, got ${inspect(result)}`);
  return result;
}

// Returns the result's detail.
export async function callAction(client, name, values, target) {
  return (await requireOk(client.actions.call(name, values, target))).detail;
}

export const teleportPlayer = (client, x, y) => callAction(client, "travel", { x, y });

export function findObject(client, kind) {
  return waitUntil(`a ${kind} is in view`, () => [...client.objects.values()].find((object) => object.kind === kind && object !== client.self));
}

// Returns { texts, hasEventGap }, which follow the client's events.
export function recordChat(client) {
  const record = { texts: [], hasEventGap: false };
  client.onEvent("chat", ({ text }) => record.texts.push(text));
  client.on("eventGap", () => (record.hasEventGap = true));
  return record;
}

// Returns whether `isSatisfied` became true within `timeoutMs`.
export async function pollCondition(isSatisfied, timeoutMs) {
  for (const deadline = performance.now() + timeoutMs; performance.now() < deadline; await sleep(20)) {
    if (await isSatisfied()) return true;
  }
  return false;
}
