// In an overloaded partition, a "game" timer forgets its postponement when its node crashes.
// --control ends the node with SIGTERM, so that a handoff saves it.
import { Cluster, IS_CONTROL, callAction, expectAtMost, requireOk, sleep, waitUntil } from "../harness/index.js";

const cluster = await Cluster.start({ nodeCount: 2, script: `
nimbara.define_action("start_timer", function(player) nimbara.set_timer(player, "release", 6) end)
nimbara.on_timer("release", function(player) nimbara.emit_event("released", nil, {character = player}) end)` });
await cluster.stopProcesses("node-1", "SIGTERM");
const client = await cluster.connectClient("prisoner", { claims: { privileged: true } });
await requireOk(client.sendAction({ type: { case: "setScriptCost", value: { costUs: 400_000 } } }));
await waitUntil("the clock rate is below 0.2", () => client.clockRate < 0.2);
let gameTimeS = 0;
let firingTimeS;
client.onEvent("released", () => (firingTimeS = gameTimeS));
await callAction(client, "start_timer");
setInterval(() => (gameTimeS += 0.05 * client.clockRate), 50);
await sleep(8000);
cluster.sendSignal("node-0", IS_CONTROL ? "SIGTERM" : "SIGKILL");
cluster.startProcesses("node-1");
await waitUntil("the timer fires", () => firingTimeS, 90_000);
expectAtMost("the game time in seconds by which the timer is early", 6 - firingTimeS, 2);
