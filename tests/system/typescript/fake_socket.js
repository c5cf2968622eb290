import { Client } from "@nimbara/client";

// Returns a client, and a function that gives it one message of its gateway.
export function createScriptedClient() {
  const listeners = {};
  class FakeSocket {
    addEventListener(type, listener) {
      listeners[type] = listener;
    }
    send() {}
    close() {}
  }
  const client = new Client({
    gateways: ["ws://gateway.invalid"],
    token: "",
    WebSocket: FakeSocket,
  });
  listeners.open();
  return { client, deliverMessage: (data) => listeners.message({ data }) };
}
