// Redialling on a simulated clock, with sockets that a browser delays after failures.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "@nimbara/client";
import { RedialSchedule } from "../../../sdk/typescript/dist/redial_schedule.js";

// Returns the time at which a socket opens, and the count of those that failed before it.
function simulateOutage(context, outageMs) {
  let now = 0;
  let failureCount = 0;
  let openTime;
  const timers = new Set();
  const startTimer = (callback, delay) => {
    const timer = { callback, time: now + delay };
    timers.add(timer);
    return timer;
  };
  context.mock.method(performance, "now", () => now);
  context.mock.method(globalThis, "setTimeout", startTimer);
  context.mock.method(globalThis, "clearTimeout", (timer) => timers.delete(timer));
  class ThrottledSocket {
    listeners = {};
    timer = startTimer(() => this.finishDial(), 5000 * 2 ** Math.min(0, failureCount - 16));
    finishDial() {
      if (now < outageMs) this.listeners.close();
      else openTime = now;
    }
    addEventListener(type, listener) {
      this.listeners[type] = listener;
    }
    close() {
      timers.delete(this.timer);
      ++failureCount;
    }
  }
  const gateways = ["ws://first.invalid", "ws://second.invalid"];
  new Client({ gateways, token: "", WebSocket: ThrottledSocket, loginTimeoutMs: 1e7 });
  while (openTime === undefined && now < outageMs + 60_000) {
    const timer = [...timers].reduce((first, other) => (other.time < first.time ? other : first));
    timers.delete(timer);
    now = timer.time;
    timer.callback();
  }
  context.mock.restoreAll();
  return { openTime, failureCount };
}

test("an outage of 10 s causes too few failures for a browser's delay", (context) => {
  const { openTime, failureCount } = simulateOutage(context, 10_000);

  assert.ok(failureCount <= 12, `${failureCount} failures`);
  assert.ok(openTime < 15_000, `opened at ${openTime} ms`);
});

test("a dial after a long outage outlasts the browser's delay", (context) => {
  const { openTime } = simulateOutage(context, 600_000);

  assert.ok(openTime < 610_000, `opened at ${openTime} ms`);
});

test("a standby gateway that stays down causes at most 12 failures in 4 minutes", () => {
  const schedule = new RedialSchedule();
  for (let now = 0; now < 240_000; now = schedule.getDialTime(true)) schedule.recordDial(now);

  assert.ok(schedule.attemptCount <= 12, `${schedule.attemptCount} dials`);
});

test("the connect timeout doubles after each pass over the gateways, twice at most", () => {
  const schedule = new RedialSchedule();
  const factors = [0, 2, 3, 6, 30].map((timeoutCount) => {
    schedule.timeoutCount = timeoutCount;
    return schedule.getTimeoutFactor(3);
  });
  assert.deepEqual(factors, [1, 1, 2, 4, 4]);
});

test("a slow answer lengthens the timeout for 16 s", () => {
  const schedule = new RedialSchedule();
  const now = Math.floor(performance.now());
  schedule.recordStandbyAnswer(now - 50, now);
  schedule.recordAnswer(now - 1500, now);
  assert.equal(schedule.getTimeoutFactor(6), 3);
  schedule.recordAnswer(now - 17_500, now - 16_000);
  assert.equal(schedule.getTimeoutFactor(6), 1);
});

test("the timeout stays above the fastest answer after 16 s", () => {
  const schedule = new RedialSchedule();
  const now = Math.floor(performance.now());
  schedule.recordAnswer(now - 17_500, now - 16_000);
  assert.equal(schedule.getTimeoutFactor(6), 1.5);
  schedule.recordStandbyAnswer(now - 50, now);
  assert.equal(schedule.getTimeoutFactor(6), 1);
});
