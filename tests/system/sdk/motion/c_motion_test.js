// Usage: node c_motion_test.js C_MOTION_CLIENT. The C client wraps the C++ client, so this tests both.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { LocalCity } from "../../typescript/local_city.js";

await test("the C client gets a correction, and interpolates", async () => {
  const city = new LocalCity();
  try {
    await city.start({ initOptions: ["--simulation-node-count", "1"] });
    const commandLine = [city.gateways[0], await city.createToken("ada")];
    const { stdout } = await promisify(execFile)(process.argv[2], commandLine, { timeout: 120_000 });
    assert.match(stdout, /^corrected to (198|202), 200\ninterpolated\nposture -0.5 0.25 2 9\n$/);
  } finally {
    await city.stop();
  }
});
