import assert from "node:assert/strict";
import { test } from "node:test";
import { GatewayChooser } from "../../../sdk/typescript/dist/gateway_chooser.js";
import { SwitchPolicy } from "../../../sdk/typescript/dist/switch_policy.js";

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
