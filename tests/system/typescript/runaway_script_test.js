// The simulator's clock does not advance in a handler, so this needs real processes.
import assert from "node:assert/strict";
import fs from "node:fs";
import path from "node:path";
import { test } from "node:test";
import { Client } from "@nimbara/client";
import { LocalCity, waitUntil } from "./local_city.js";

// Returns the set of the actions' result codes.
async function runFlood(...tokenOptions) {
  const city = new LocalCity();
  const clients = [];
  try {
    await city.start({ initOptions: ["--simulation-node-count", "2"] });
    // Each run takes its whole instruction budget, and together they outlast the longest timeout.
    const source = `nimbara.define_action("spin", function()
      local first, second = ("x"):rep(4000) .. "a", ("x"):rep(4000) .. "b"
      while first < second do end
    end)`;
    fs.writeFileSync(path.join(city.directory, "scripts/spin.lua"), source);
    await waitUntil("the script is loaded", () => city.output.includes("as version 2"));
    for (const account of ["ada", "bob", "cy"]) {
      const token = await city.createToken(account, ...tokenOptions);
      clients.push(await Client.connect({ gateways: city.gateways, token }));
    }

    const codes = [];
    for (const client of clients) {
      client.on("result", ({ code }) => codes.push(code));
      for (let count = 0; count < 60; ++count) client.actions.call("spin").catch(() => undefined);
    }

    await waitUntil("every action has a result", () => codes.length === 180, 180_000);
    assert.match(city.output, /\[script\] scripts\/spin.lua:3: the script exceeds the limit/);
    assert.match(city.output, /\[script\] scripts\/coffee.lua:\d+: ada entered the plaza/);
    return new Set(codes);
  } finally {
    clients.forEach((client) => client.abortSession());
    await city.stop();
  }
}

test("a flood of endless handlers does not stall one node after another", async () => {
  assert.deepEqual(await runFlood("--privileged"), new Set(["script_error"]));
});

test("an unprivileged flood of endless handlers gets only errors", async () => {
  assert.deepEqual(await runFlood(), new Set(["script_error"]));
});
