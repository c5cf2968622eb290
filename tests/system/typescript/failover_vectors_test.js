// The failover test vectors, which ../sdk/failover_vectors_test.cpp describes.
import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { fromBinary, fromJson, toBinary } from "@bufbuild/protobuf";
import { Client } from "@nimbara/client";
import { FromGatewaySchema, ToGatewaySchema } from "@nimbara/client/protocol";

const START_TIME_MS = 3_600_000;
const DEFAULT_GATEWAYS = ["ws://a.invalid:1", "ws://b.invalid:1"];

function describeRequest(bytes, recordsPings) {
  const { type } = fromBinary(ToGatewaySchema, bytes);
  if (type.case === "ping" && type.value.paddingByteCount !== undefined) return "probe";
  if (type.case === "ping") return recordsPings ? "ping" : undefined;
  return ["hello", "activate", "deactivate"].includes(type.case) ? type.case : undefined;
}

// Returns the client's outputs, and the causes of its switches.
function runCase(context, { inputs, duration_ms: durationMs, ping_connection: pingConnection, gateways = DEFAULT_GATEWAYS }) {
  let timeMs = 0;
  const outputs = [];
  const sockets = [];
  const timers = new Set();
  context.mock.method(Math, "random", () => 0);
  context.mock.method(performance, "now", () => START_TIME_MS + timeMs);
  context.mock.method(globalThis, "clearTimeout", (timer) => timers.delete(timer));
  context.mock.method(globalThis, "setTimeout", (callback, delay) => {
    const timer = { callback, timeMs: timeMs + delay };
    timers.add(timer);
    return timer;
  });
  class ScriptedSocket {
    listeners = {};
    number = sockets.push(this);
    constructor(address) {
      this.recordOutput(`dial ${address}`);
    }
    recordOutput(output) {
      if (output && !this.hasEnded) outputs.push(`${timeMs} ${this.number} ${output}`);
    }
    addEventListener(type, listener) {
      this.listeners[type] = listener;
    }
    send(bytes) {
      this.recordOutput(describeRequest(bytes, this.number === pingConnection));
    }
    close() {
      this.recordOutput("close");
    }
    deliverInput({ event, message }) {
      this.hasEnded = event === "disconnect";
      if (event) return this.listeners[this.hasEnded ? "close" : "open"]();
      const data = toBinary(FromGatewaySchema, fromJson(FromGatewaySchema, message));
      this.listeners.message({ data });
    }
  }
  const causes = [];
  new Client({ gateways, token: "", WebSocket: ScriptedSocket }).on("connection", ({ type, detail }) => {
    if (type === "switched") causes.push(detail);
  });
  for (; timeMs <= durationMs; ++timeMs) {
    for (const input of inputs) {
      const { at_ms: startMs, until_ms: endMs = startMs } = input;
      if (timeMs < startMs || timeMs > endMs || (timeMs - startMs) % 50 !== 0) continue;
      sockets[input.connection - 1].deliverInput(input);
    }
    for (const timer of [...timers]) {
      if (timer.timeMs <= timeMs && timers.delete(timer)) timer.callback();
    }
  }
  context.mock.restoreAll();
  return { outputs, causes };
}

const cases = JSON.parse(fs.readFileSync(new URL("../sdk/failover.json", import.meta.url), "utf8"));
for (const testCase of cases) {
  test(testCase.name, (context) => {
    const expected = testCase.expected_with_browser_delays ?? testCase.expected;
    assert.deepEqual(runCase(context, testCase), { outputs: expected, causes: testCase.expected_causes ?? [] });
  });
}
