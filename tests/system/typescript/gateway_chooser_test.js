import assert from "node:assert/strict";
import { test } from "node:test";
import { GatewayChooser } from "../../../sdk/typescript/dist/gateway_chooser.js";

test("an HTTPS page ignores advised gateways without TLS", () => {
  const chooser = new GatewayChooser(["ws://localhost:7000"]);
  const advice = ["ws://first.invalid:7000", "wss://second.invalid:443"];
  chooser.installAdvice(advice);
  assert.equal(chooser.findAdvisedGateway(""), advice[0]);

  globalThis.location = { protocol: "https:" };
  chooser.installAdvice(advice);
  assert.equal(chooser.findAdvisedGateway(""), advice[1]);
});

test("only a client with a loopback gateway follows advice to loopback addresses", () => {
  const advice = ["wss://127.0.0.1:1", "wss://localhost:2", "wss://[::1]:3", "wss://edge.invalid"];
  for (const [configuredAddress, expectedAddress] of [
    ["wss://proxy.invalid", advice[3]],
    ["wss://localhost:2", advice[0]],
  ]) {
    const chooser = new GatewayChooser([configuredAddress]);
    chooser.installAdvice(advice);
    assert.equal(chooser.findAdvisedGateway(""), expectedAddress);
  }
});

test("a default port and letter case name no other gateway", () => {
  const addresses = ["wss://East.invalid", "wss://west.invalid/"];
  const chooser = new GatewayChooser(addresses);
  chooser.installAdvice(["wss://east.invalid:443", "wss://west.invalid:443"]);
  assert.equal(chooser.findAdvisedGateway(addresses[0]), addresses[1]);
  assert.equal(chooser.chooseOtherAddress(addresses), undefined);
});
