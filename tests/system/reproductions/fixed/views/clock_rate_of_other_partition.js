// A player is 10 m past the border of its dilated partition, which keeps it up to 16 m. Its character still steps at
// 11% of the rate, but its client is told the full rate of the neighbour. --control stays 10 m before the border.
// Needs an idle machine.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, callAction, expectAtMost, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { setScriptCost } from "../../harness/dilation.js";

const cluster = await Cluster.start({ nodeCount: 2, script: `
nimbara.define_action("create_prop", function(player) return nimbara.create_object("prop", {position = player}) end)` });
const client = await cluster.connectClient("ada", { claims: { privileged: true } });
await teleportPlayer(client, 500, 500);
await setScriptCost(client, await callAction(client, "create_prop"), 1000);
// The coordinator shrinks the overloaded partition to a square around the prop.
const { area } = await waitUntil("the dilated partition is 64 m wide", async () => (await cluster.fetchStatus()).partitions
  .find(({ partition: { area }, load }) => load?.clock_rate_permille < 200 && area.max_x - area.min_x < 100 * 4096)?.partition);
await waitUntil("the client is told of the dilation", () => client.clockRate < 0.2);
await teleportPlayer(client, area.max_x / 4096 + (IS_CONTROL ? -10 : 10), 500);
client.move({ x: 0, y: 8 });
await sleep(2000);

const { y } = client.location;
const startTime = performance.now();
await sleep(6000);
const measuredRate = (client.location.y - y) / 8 / ((performance.now() - startTime) / 1000);
assert(measuredRate < 0.2, `the character moves at ${measuredRate} of its speed; expected a dilated partition`);
expectAtMost(`the clock rate of a client whose character moves at the rate ${measuredRate.toFixed(2)}`, client.clockRate, 0.3);
