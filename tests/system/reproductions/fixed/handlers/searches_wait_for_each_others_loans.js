// A waiting search keeps a loan that another handler has changed, and waits for the restore of a second changed loan,
// which a search of another partition keeps. Only the expiry of a pin ends that cycle, after 1 s, and each repetition doubles that time.
// In each of two districts one player paints a car of a distant garage, while another reads that car, lists the online players and searches
// the garage. With --load, 32 players read and paint 6 cars for 30 s, on links with a round trip of 10 ms.
// With --burst, two players each keep six actions pending, which paint a random one of 4 cars and search, without a query. There is no fault.
// --control searches another area.
// Variants: --burst
// Needs an idle machine.
import { IS_CONTROL, callAction, expectAtMost, expectEqual, hasOption, sleep, teleportPlayer } from "../../harness/index.js";
import { startProxiedCluster } from "../../harness/latency.js";

const [hasLoad, hasBurst] = [hasOption("--load"), hasOption("--burst")];
const { cluster, setRoundTrips } = await startProxiedCluster({
  shardCount: 3,
  tables: '[types.car]\nkind = "vehicle"\nfields.paint_count = { type = "integer", visibility = "public" }',
  script: `
local GARAGE = {x = 1950, y = 1950}
nimbara.define_action("create", function() return nimbara.create_object("car", {position = GARAGE}) end)
nimbara.define_action("paint", function(_, car) car.fields.paint_count = car.fields.paint_count + 1 end)
nimbara.define_action("search", function(_, car)
  local paint_count = car.fields.paint_count
${hasLoad || hasBurst ? "  car.fields.paint_count = paint_count + 1" : ""}
${hasBurst ? "" : "  nimbara.list_online_players()"}
  return paint_count + #nimbara.find_nearby(${IS_CONTROL ? "{x = 1950, y = 1500}" : "GARAGE"}, 20, {type = "car"})
end)`,
});
const positions = [[50, 50], [1950, 50]];
const players = await cluster.connectClients(...Array.from({ length: hasLoad ? 32 : 4 }, (_, index) => `player${index}`));
await Promise.all(players.map((player, index) => teleportPlayer(player, ...positions[index % positions.length])));
const cars = [];
while (cars.length < (hasLoad ? 6 : hasBurst ? 4 : 2)) cars.push(await callAction(players[0], "create"));
await sleep(1500);

const results = [];
async function measureAction(player, name, car) {
  const startTime = performance.now();
  const { code } = await player.actions.call(name, car);
  results.push({ code, durationMs: Math.round(performance.now() - startTime) });
}
if (hasLoad) {
  setRoundTrips(() => 10);
  const endTime = performance.now() + 30_000;
  await Promise.all(players.map(async (player) => {
    for (; performance.now() < endTime; await sleep(100))
      await measureAction(player, Math.random() < 0.5 ? "paint" : "search", cars[Math.floor(Math.random() * cars.length)]);
  }));
} else if (hasBurst) {
  await Promise.all(Array.from({ length: 12 }, async (_, index) => {
    for (let count = 0; count < 10; ++count)
      await Promise.all([measureAction(players[index % 2], "search", cars[Math.floor(Math.random() * cars.length)]), sleep(660)]);
  }));
} else {
  for (let round = 0; round < 10; ++round, await sleep(300))
    await Promise.all(players.map((player, index) => measureAction(player, index < 2 ? "paint" : "search", cars[index % 2])));
}
const durationsMs = results.map(({ durationMs }) => durationMs).sort((first, second) => first - second);
const getQuantile = (fraction) => durationsMs[Math.floor(fraction * durationsMs.length)];
console.log(`${results.length} actions; p50 ${getQuantile(0.5)} ms, p75 ${getQuantile(0.75)} ms, max ${durationsMs.at(-1)} ms`);
expectEqual("the codes of the refused actions", results.map(({ code }) => code).filter((code) => code !== "ok"), []);
expectAtMost("the duration in ms that a tenth of the actions exceed", getQuantile(0.9), hasLoad ? 5000 : 900);
