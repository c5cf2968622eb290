import assert from "node:assert/strict";
import { test } from "node:test";
import { GatewayChooser } from "../../../sdk/typescript/dist/gateway_chooser.js";
import { SwitchPolicy } from "../../../sdk/typescript/dist/switch_policy.js";

// Returns the times of the switches, with a frame every 50 ms and a standby's answer every 300 ms.
function listSwitchTimes(getActiveState, standbyState, heartbeatState = {}, duration = 2000) {
  const policy = new SwitchPolicy(new GatewayChooser(["ws://gateway.invalid"]), 290);
  const heartbeat = { isLogStable: true, shard: 0, ...heartbeatState };
  const switchTimes = [];
  for (let time = 0; time < duration; time += 50) {
    const common = { receiveTime: time, progressTime: time, sessionCount: 1, roundTrip: 10 };
    const active = { ...common, hasWelcome: true, isSlow: true, ...getActiveState(time) };
    const standby = { ...common, advertisedAddress: "ws://standby.invalid", ...standbyState };
    if (time % 300 === 0) policy.recordHeartbeat(heartbeat, standby, active, 0);
    if (!policy.takeSwap(active)) continue;
    switchTimes.push(time);
    policy.forgetStandby();
  }
  return switchTimes;
}

for (const [maxDelay, threshold] of [
  [4, 4 + 10 + 25],
  [80, 80 + 10 + 60],
  [120, 120 + 10 + 480],
]) {
  test(`leaves for a standby of ${maxDelay} ms only above ${threshold} ms`, () => {
    const listTimes = (minDelay) => listSwitchTimes(() => ({ minDelay }), { maxDelay });
    assert.deepEqual(listTimes(threshold), []);
    const times = listTimes(threshold + 1);
    assert.equal(times.length, 1);
    assert.ok(times[0] >= 150 && times[0] <= 650, `the switch was at ${times[0]} ms`);
  });
}

test("stays after a short delay, without isSlow, and beside an unusable standby", () => {
  for (const [getActiveState, heartbeatState] of [
    [(time) => ({ minDelay: time < 150 ? 200 : 5 })],
    [() => ({ minDelay: 200, isSlow: false })],
    [() => ({ minDelay: 200 }), { isLogStable: false }],
    [() => ({ minDelay: 200 }), { isLagging: true }],
    [() => ({ minDelay: 200 }), { shard: 1 }],
  ]) {
    assert.deepEqual(listSwitchTimes(getActiveState, { maxDelay: 4 }, heartbeatState), []);
  }
});

test("replaces a standby that is slow too, until 30 s after the active gateway's last isSlow", () => {
  const findStandby = (standbyDelay, time) => {
    const chooser = new GatewayChooser(["ws://active.invalid"]);
    chooser.installAdvice(["ws://standby.invalid", "ws://third.invalid"]);
    const policy = new SwitchPolicy(chooser, 290);
    for (const [receiveTime, isSlow, delay] of [[0, true, 4], [time, false, standbyDelay]]) {
      const common = { receiveTime, progressTime: receiveTime, sessionCount: 1, roundTrip: 10 };
      const active = { ...common, hasWelcome: true, isSlow, minDelay: isSlow ? 30 : 100 };
      const standby = { ...common, advertisedAddress: "ws://standby.invalid", minDelay: delay, maxDelay: 80 };
      policy.recordHeartbeat({ isLogStable: true, shard: 0 }, standby, active, 0);
    }
    return chooser.findAdvisedGateway("ws://active.invalid");
  };
  assert.equal(findStandby(60, 29_000), "ws://third.invalid");
  assert.equal(findStandby(60, 31_000), "ws://standby.invalid");
  assert.equal(findStandby(4, 29_000), "ws://standby.invalid");
});

test("doubles the interval between departures", () => {
  const times = listSwitchTimes(() => ({ minDelay: 200 }), { maxDelay: 4 }, {}, 60_000);
  for (const [index, minInterval] of [2000, 4000, 8000, 16_000].entries()) {
    const interval = times[index + 1] - times[index];
    assert.ok(interval >= minInterval, `interval ${index} was ${interval} ms`);
  }
});

test("pads the standby's answer like the previous first frame, up to a fragment, before the welcome", () => {
  const paddingByteCounts = [];
  const sendPing = (_shard, byteCount) => paddingByteCounts.push(byteCount);
  for (const [hasWelcome, peakByteCount] of [[false, 9000], [false, 300], [true, 9000]]) {
    const policy = new SwitchPolicy(new GatewayChooser(["ws://gateway.invalid"]), 290);
    const active = { receiveTime: 0, progressTime: 0, peakByteCount: 20, hasWelcome };
    policy.recordWelcome({ peakByteCount });
    policy.probeStandby(active, { isAuthenticated: true, getPingTime: () => 0, sendPing }, 0, 300);
  }
  assert.deepEqual(paddingByteCounts, [8000, 300, 20]);
});
