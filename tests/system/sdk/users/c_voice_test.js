// Usage: node c_voice_test.js C_VOICE_CLIENT. The C client wraps the C++ client, so this tests both.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { Client, Voice } from "@nimbara/client";
import { LocalCity, waitUntil } from "../../typescript/local_city.js";

await test("the C client hears frames and sends them back", async () => {
  const city = new LocalCity();
  let ada, timer;
  try {
    await city.start({ initOptions: ["--replica-count", "1", "--simulation-node-count", "1", "--gateway-count", "1"] });
    const [, server] = city.output.match(/^Voice servers: (.*)$/m);
    const completion = promisify(execFile)(process.argv[2], [city.gateways[0], await city.createToken("bob"), server], { timeout: 120_000 });
    ada = await Client.connect({ gateways: city.gateways, token: await city.createToken("ada") });
    const voice = new Voice(ada, { servers: [server] });
    const opus = Uint8Array.of(7, 0, 255);
    timer = setInterval(() => voice.sendFrame(opus, { sequence: 42 }), 20);
    let echo;
    voice.on("frame", (frame) => (echo = frame));
    await waitUntil("the C client answers", () => echo);
    assert.deepEqual([echo.opus, echo.sequence, echo.range], [opus, 42, 40]);
    assert.ok((await ada.actions.chat("Bye")).isOk);
    assert.equal((await completion).stdout, `${ada.self.id} '' 15\n`);
  } finally {
    clearInterval(timer);
    ada?.abortSession();
    await city.stop();
  }
});
