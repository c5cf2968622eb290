// Fills a city of one replica with text messages, and measures queries through a client, and a restart.
// Usage: node bench/typescript/record_queries.js RECORD_COUNT
import assert from "node:assert/strict";
import fs from "node:fs";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { EXAMPLE, Player } from "../../tests/system/typescript/example_player.js";
import { LocalCity, waitUntil } from "../../tests/system/typescript/local_city.js";

const RECORD_COUNT = Number(process.argv[2]);
const BATCH_RECORD_COUNT = 250;
const CONVERSATION_COUNT = Math.ceil(RECORD_COUNT / 100);
const SCRIPT = `
nimbara.define_action("fill", function()
  for _ = 1, ${BATCH_RECORD_COUNT} do
    nimbara.create_object("stored_text", {fields = {
      conversation = tostring(math.random(${CONVERSATION_COUNT})), from = math.random(20000), to = math.random(20000),
      time = nimbara.get_time(), text = ("Meet me at door %d with $%d"):format(math.random(9999), math.random(9999)),
    }})
  end
end)
nimbara.define_action("read_page", function()
  local options = {equal = {conversation = tostring(math.random(${CONVERSATION_COUNT}))}, is_descending = true}
  return #nimbara.query_index("stored_text", "by_conversation", options)
end)`;

async function measureMs(runOperation) {
  const startTime = performance.now();
  await runOperation();
  return performance.now() - startTime;
}

async function printLatency(players, name, checkDetail) {
  const durations = [];
  const sendActions = async (player) => {
    for (let count = 0; count < 100; ++count) {
      await sleep(Math.random() * 50);
      durations.push(await measureMs(async () => checkDetail(await player.callAction(name))));
    }
  };
  await Promise.all(players.map(sendActions));
  durations.sort((first, second) => first - second);
  const formatPercentile = (percent) => `p${percent} ${durations[(durations.length * percent) / 100].toFixed(0)} ms`;
  console.log(`action ${name}: ${[50, 99].map(formatPercentile).join(", ")}`);
}

function printMemory(city) {
  const status = fs.readFileSync(`/proc/${city.findProcess("log")}/status`, "utf8");
  console.log(`replica: ${status.match(/^Vm(RSS|HWM).*$/gm).join(", ").replace(/\s+/g, " ")}`);
}

assert.ok(RECORD_COUNT >= BATCH_RECORD_COUNT, `RECORD_COUNT must be at least ${BATCH_RECORD_COUNT}`);
const city = new LocalCity();
const players = Array.from({ length: 20 }, (_, index) => new Player(city, `player${index}`));
try {
  await city.start({ worldDirectory: EXAMPLE, initOptions: ["--replica-count", "1"], upOptions: ["--no-console"] });
  fs.writeFileSync(path.join(city.directory, "scripts/load.lua"), SCRIPT);
  await Promise.all(players.map((player) => player.logIn()));
  await waitUntil("the script is loaded", async () => (await players[0].getRefusal("read_page")) === "ok");
  let recordCount = 0;
  const sendBatches = async () => {
    while ((recordCount += BATCH_RECORD_COUNT) <= RECORD_COUNT) await players[0].callAction("fill");
  };
  const fillDurationMs = await measureMs(() => Promise.all(Array.from({ length: 8 }, sendBatches)));
  console.log(`created ${RECORD_COUNT} records in ${(fillDurationMs / 1000).toFixed(1)} s`);
  await printLatency(players, "phone", assert.ok);
  await printLatency(players, "read_page", (entryCount) => assert.equal(entryCount, 20));
  printMemory(city);
  process.kill(city.findProcess("log"), "SIGKILL");
  console.log(`first page after killing the replica: ${(await measureMs(() => players[0].callAction("read_page"))).toFixed(0)} ms`);
  printMemory(city);
} finally {
  await Promise.all(players.map(({ client }) => client?.logout()));
  await city.stop();
}
