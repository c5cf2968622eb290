// The client against scripted frames: logins, logouts, items and inspections.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { Client } from "@nimbara/client";
import * as proto from "@nimbara/client/protocol";

const encodeMessage = (schema, message) => toBinary(schema, create(schema, message));
const makeNumber = (value) => create(proto.ValueSchema, { type: { case: "number", value } });
const ADDRESS = "wss://gateway.invalid";
const INSECURE_ADDRESS = "ws://gateway.invalid";

// Returns a client whose WebSocket throws for INSECURE_ADDRESS, as on an HTTPS page.
function startClient(context, options = {}) {
  const listeners = {};
  const requests = [];
  class FakeSocket {
    constructor(address) {
      if (address === INSECURE_ADDRESS) throw new Error("insecure WebSocket");
    }
    addEventListener(type, listener) {
      listeners[type] = listener;
    }
    send(bytes) {
      requests.push(fromBinary(proto.ToGatewaySchema, bytes).type);
    }
    close() {}
  }
  const client = new Client({ gateways: [ADDRESS], token: "", WebSocket: FakeSocket, ...options });
  context.after(() => client.abortSession());
  const deliverMessage = (name, value) => listeners.message({ data: encodeMessage(proto.FromGatewaySchema, { type: { case: name, value } }) });
  listeners.open?.();
  return { client, listeners, requests, deliverMessage };
}

// Each field of the type "gem" is a public number with the default 2.
function makeDefinition(fieldNames) {
  const fields = fieldNames.map((name) => (
    { name, type: proto.FieldDefinition_Type.NUMBER, visibility: proto.FieldDefinition_Visibility.PUBLIC, defaultValue: makeNumber(2) }));
  return { tickHz: 20, content: encodeMessage(proto.ContentSchema, { types: [{ name: "gem", kind: proto.Kind.ITEM, fields }] }) };
}

const WELCOME = { character: 7n, session: { loginEpoch: 1n }, definition: makeDefinition(["carats"]) };
// The view has only the section of the own group, with a record of object 7.
const FIRST_FRAME = { welcome: WELCOME, view: new Uint8Array([5, 3, 7, 4 * proto.Kind.PLAYER_CHARACTER, 0]) };

function makeInspectionFrame(price, carats) {
  const publicState = encodeMessage(proto.PublicStateSchema, { typeName: "gem", price, fields: [{ name: "carats", value: makeNumber(carats) }] });
  const upserts = [{ id: 9n, kind: proto.Kind.ITEM, quantity: 1n, publicState }];
  return { inspectionChange: { request: 1n, isAccessible: true, contents: { upserts } } };
}

function startInspection(context) {
  const session = startClient(context);
  session.deliverMessage("frame", FIRST_FRAME);
  session.client.inspect(8n);
  session.deliverMessage("frame", makeInspectionFrame(3n, 5));
  return session;
}

test("a copy of an Item has the terms of the original", (context) => {
  const { client, requests, deliverMessage } = startInspection(context);
  const [item] = client.inspection.contents;
  for (const changeState of [() => {}, () => deliverMessage("frame", makeInspectionFrame(450n, 1)), () => client.inspect()]) {
    changeState();
    for (const copy of [item, structuredClone(item), { ...item }, new Proxy(item, {})]) {
      client.actions.buy(8n, copy);
      const { expected } = fromBinary(proto.ActionSchema, requests.at(-1).value.action).type.value;
      assert.deepEqual([expected.price, expected.fields.map(({ value }) => value)], [3n, [makeNumber(5)]]);
    }
  }
});

test("an inspection gets the default of an added field", (context) => {
  const { client, deliverMessage } = startInspection(context);
  const inspections = [];
  client.on("inspection", (inspection) => inspections.push(inspection));
  deliverMessage("frame", { definition: makeDefinition(["carats", "weight"]) });

  assert.deepEqual(client.inspection.contents[0].fields, { carats: 5, weight: 2 });
  assert.deepEqual(inspections, [client.inspection]);
});

test("a service character logs in without being in view", (context) => {
  const { client, deliverMessage } = startClient(context);
  deliverMessage("frame", { welcome: WELCOME, ownPose: { position: { x: 4096 } } });

  assert.deepEqual([client.isLoggedIn, client.self.id, client.self.x, client.objects.size], [true, 7n, 1, 0]);
});

test("a heartbeat before the welcome is acknowledged at once", (context) => {
  const { requests, deliverMessage } = startClient(context);
  deliverMessage("heartbeat", {});

  assert.equal(requests.at(-1).case, "ping");
});

test("a pending action does not delay the logout request", (context) => {
  const { client, requests } = startInspection(context);
  const hasLogout = () => requests.some((request) => request.case === "logout");
  client.actions.respawn();
  client.logout();
  assert.equal(hasLogout(), true);
});

test("the login timeout waits for a first frame that is arriving", async (context) => {
  const bytes = encodeMessage(proto.FromGatewaySchema, { type: { case: "frame", value: FIRST_FRAME } });
  const [completed, interrupted] = [0, 1].map(() => startClient(context, { loginTimeoutMs: 1 }));
  for (const { deliverMessage } of [completed, interrupted]) deliverMessage("fragment", { part: bytes.slice(0, 5) });
  await sleep(20);
  completed.deliverMessage("fragment", { part: bytes.slice(5), isLast: true });
  interrupted.listeners.close();

  assert.ok(completed.client.isLoggedIn);
  await assert.rejects(interrupted.client.ready, { reason: "login_timeout" });
});

test("a login timeout names the last socket error", async (context) => {
  const { client, listeners } = startClient(context, { loginTimeoutMs: 1 });
  listeners.error({ message: "self-signed certificate" });

  await assert.rejects(client.ready, { reason: "login_timeout", detail: /gateway.invalid: self-signed certificate/ });
});

test("a gateway that the browser refuses is skipped, or named if there is no other", async (context) => {
  context.mock.method(Math, "random", () => 0);
  const { listeners } = startClient(context, { gateways: [INSECURE_ADDRESS, ADDRESS] });
  for (let attempt = 0; attempt < 100 && !listeners.open; ++attempt) await sleep(50);
  assert.ok(listeners.open);

  const { client } = startClient(context, { gateways: [INSECURE_ADDRESS] });
  await assert.rejects(client.ready, { reason: "login_timeout", detail: /ws:\/\/gateway.invalid.*insecure WebSocket/ });
});

test("text keeps a leading U+FEFF", (context) => {
  const { client, deliverMessage } = startInspection(context);
  const payloads = [];
  client.onEvent("note", (payload) => payloads.push(payload));
  const payload = encodeMessage(proto.ValueSchema, { type: { case: "text", value: "\uFEFFada" } });
  deliverMessage("frame", { events: [{ name: "note", payload }] });

  assert.deepEqual(payloads, ["\uFEFFada"]);
});
