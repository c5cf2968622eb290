import assert from "node:assert/strict";
import { test } from "node:test";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { GatewayPair } from "../../../sdk/typescript/dist/gateway_pair.js";
import { FromGatewaySchema, ToGatewaySchema } from "../../../sdk/typescript/dist/protocol.js";

// Returns a logged-in pair, its sockets, and the indexes of the frames that it has passed on.
function createPair(context) {
  const sockets = [];
  class Socket {
    requests = [];
    listeners = {};
    constructor() {
      sockets.push(this);
    }
    addEventListener(type, listener) {
      this.listeners[type] = listener;
    }
    send(bytes) {
      this.requests.push(fromBinary(ToGatewaySchema, bytes).type);
    }
    close() {}
    // Returns the message's size.
    deliverMessage(name, value) {
      const message = create(FromGatewaySchema, { type: { case: name, value } });
      const bytes = toBinary(FromGatewaySchema, message);
      this.listeners.message({ data: bytes.slice().buffer });
      return BigInt(bytes.length);
    }
  }
  const indexes = [];
  const pair = new GatewayPair(
    { gateways: ["ws://gateway.invalid"], token: "", WebSocket: Socket },
    {},
    { handleFrame: ({ index }) => indexes.push(index), endSession: assert.fail },
  );
  context.after(() => pair.closeConnections());
  pair.checkConnections();
  sockets[0].listeners.open();
  return { pair, sockets, indexes };
}

test("reads the first copy of each frame, and sends only inputs twice", (context) => {
  const { pair, sockets, indexes } = createPair(context);
  const [active] = sockets;
  let byteOffset = active.deliverMessage("frame", { index: 1n, welcome: { session: {} } });
  byteOffset += active.deliverMessage("redundancyOffer", { key: 7n });
  const redundant = sockets[1];
  redundant.listeners.open();
  assert.equal(redundant.requests[0].value.redundancyKey, 7n);
  redundant.deliverMessage("redundancyStart", { byteOffset });

  for (const index of [2n, 3n]) redundant.deliverMessage("frame", { index });
  assert.deepEqual(indexes, [1n, 2n, 3n]);
  for (const index of [2n, 3n, 4n]) active.deliverMessage("frame", { index });
  for (const index of [4n, 5n]) redundant.deliverMessage("frame", { index });
  assert.deepEqual(indexes, [1n, 2n, 3n, 4n, 5n]);

  for (const name of ["move", "inspect"]) pair.sendRequest({ case: name, value: {} });
  assert.deepEqual(
    redundant.requests.map((request) => request.case),
    ["hello", "move"],
  );
});
