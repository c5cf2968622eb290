// The protocol's test vectors, which ../sdk/vectors_test.cpp describes.
import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { Kind, ResultCode } from "@nimbara/client/protocol";
import { createScriptedClient } from "./fake_socket.js";

const DIRECTORY = new URL("../sdk/vectors/", import.meta.url);

function describeObject({ id, kind, tick, x, y, z, heading, velocity, lastMoveSequence, name }) {
  return {
    id: String(id),
    kind: Kind[kind.toUpperCase()],
    tick,
    position: [x * 32, y * 32, z * 32],
    heading: Math.round((heading * 128) / Math.PI),
    velocity: [velocity.x, velocity.y, velocity.z].map((speed) => (speed * 128) / 20),
    move_sequence: lastMoveSequence,
    name,
  };
}

class VectorRunner {
  #session = createScriptedClient();
  #reported;
  #endReason = "none";

  constructor() {
    const { client } = this.#session;
    client.on("end", ({ reason }) => (this.#endReason = reason));
    client.on("eventGap", () => (this.#reported.has_event_gap = true));
    client.on("event", (event) =>
      this.#reported.events.push({ ...event, actor: String(event.actor) }),
    );
    client.on("result", ({ sequence, code, object = 0, detail }) =>
      this.#reported.results.push({
        sequence,
        code: ResultCode[`RESULT_${code.toUpperCase()}`],
        object: String(object),
        detail: detail ?? "",
      }),
    );
  }

  runStep(step) {
    const { client, deliverMessage } = this.#session;
    this.#reported = { results: [], events: [], has_event_gap: false };
    for (let count = step.new_action_count ?? 0; count > 0; --count) client.actions.dismount();
    deliverMessage(Buffer.from(step.message, "hex"));
    const { balance, inventory } = client.privateState;
    return {
      ...this.#reported,
      view: [...client.objects.values()]
        .sort((first, second) => Number(first.id - second.id))
        .map(describeObject),
      balance,
      inventory: inventory.map(({ id, quantity, name }) => ({ id: String(id), quantity, name })),
      world_name: client.isLoggedIn && client.world.name,
      end_reason: this.#endReason,
    };
  }

  close() {
    this.#session.client.abortSession();
  }
}

for (const name of fs.readdirSync(DIRECTORY)) {
  test(name, () => {
    let runner;
    try {
      for (const step of JSON.parse(fs.readFileSync(new URL(name, DIRECTORY)))) {
        if (!runner || step.is_new_client) {
          runner?.close();
          runner = new VectorRunner();
        }
        const actual = runner.runStep(step);
        for (const [key, expected] of Object.entries(step.expected)) {
          assert.deepEqual({ [step.description]: actual[key] }, { [step.description]: expected });
        }
      }
    } finally {
      runner?.close();
    }
  });
}
