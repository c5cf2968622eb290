// Each client sends back the seeded values that it receives, and round_trip.lua compares them.
// Usage: node round_trip_test.js CPP_ECHO_CLIENT C_ECHO_CLIENT
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import fs from "node:fs";
import { test } from "node:test";
import { promisify } from "node:util";
import { makeLargeInteger } from "@nimbara/client";
import { ConsoleCity, waitUntil } from "../../console/console_city.js";

const VALUE_COUNT = 60;
const WORLD = `bounds_m = [0, 0, 200, 200]
[[spawn_points]]
position_m = [100, 100]
[types.character.fields]
seed = { type = "integer" }
`;

const city = new ConsoleCity();

// Returns the text of the detail, because JSON.parse would round its integers.
async function invokeEcho(argumentText, key) {
  const text = await waitUntil("the invocation has a result", async () => {
    const headers = { Authorization: `Bearer ${city.tokens.administrator}`, "Idempotency-Key": key };
    const response = await fetch(`${city.url}api/invoke`, { method: "POST", headers, body: `{"action": "echo", "arguments": ${argumentText}}` });
    const body = await response.text();
    return ![202, 429, 503].includes(response.status) && body;
  });
  assert.equal(JSON.parse(text).result, "OK", text);
  return text.match(/"detail":(.*),"id":/s)[1];
}

try {
  fs.writeFileSync(`${city.directory}/world.toml`, WORLD);
  fs.cpSync(new URL("round_trip.lua", import.meta.url), `${city.directory}/scripts/round_trip.lua`);
  await city.start();

  await test("the TypeScript client", async () => {
    const { actions } = await city.connectPlayer("typescript");
    let value = null;
    for (let seed = 0; seed <= VALUE_COUNT; ++seed) {
      const { code, detail } = await actions.call("echo", seed % 2 ? value : structuredClone(value));
      if (code !== "ok") assert.fail(`${code}: ${detail}`);
      value = detail;
      if (seed === 0) assert.equal(value, makeLargeInteger(100000000000000753n));
    }
    assert.throws(() => actions.call("echo", -1n), /not an object id/);
    assert.throws(() => actions.call("echo", makeLargeInteger(1n << 63n)), /exceeds a signed 64-bit integer/);
  });

  await test("a LargeInteger converts like a bigint", () => {
    const integer = makeLargeInteger(100000000000000753n);
    assert.deepEqual([`${integer}`, BigInt(integer), integer + 1n], ["100000000000000753", 100000000000000753n, 100000000000000754n]);
  });

  for (const [index, account] of ["cpp", "c"].entries()) {
    await test(`the ${account} client`, async () => {
      const commandLine = [city.gateways[0], await city.createToken(account), String(VALUE_COUNT + 1)];
      const { stdout } = await promisify(execFile)(process.argv[2 + index], commandLine);
      assert.equal(stdout, `${VALUE_COUNT + 1} results\n`);
    });
  }

  await test("the console's invoke", async () => {
    let text = "0";
    for (let seed = 0; seed <= VALUE_COUNT; ++seed) text = await invokeEcho(text, `seed-${seed}`);
  });
} finally {
  await city.stop();
}
