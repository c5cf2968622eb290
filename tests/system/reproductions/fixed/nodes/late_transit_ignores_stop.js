// A player walks across the border at 8 m/s while the links between the shards stall, and stops 3 m behind the point of its handoff.
// After the stall, the destination makes up for the whole transit with the former velocity, before the gateway has resent the stop.
// The character leaps about 20 m beyond the point at which it stopped. --control has no stall.
// Needs an idle machine.
import { Cluster, IS_CONTROL, callAction, expectAtMost, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const SPEED_MPS = 8;
const proxyGroups = [];
const cluster = await Cluster.start({ shardCount: 2, script: 'nimbara.define_action("get_x", function(player) return player.position.x end)',
  configureProcesses: async (city) => {
    for (const shard of [0, 1]) for (const name of city.listReplicaNames(shard)) proxyGroups.push(await city.addProxies(name, 1 - shard));
  } });
const [ada, neighbour] = await cluster.connectClients("ada", "neighbour");
// Its node loads the doors around it.
await teleportPlayer(neighbour, 1020, 105);
await teleportPlayer(ada, 1000 - SPEED_MPS, 100);
await sleep(2000);

const startTime = performance.now();
const moveTimer = setInterval(() => ada.move({ x: SPEED_MPS, y: 0 }), 50);
await waitUntil("ada is 4 m before its handoff", () => ada.location.x > 1012);
if (!IS_CONTROL) for (const proxies of proxyGroups) proxies.stallTraffic();
const resumption = sleep(3500).then(() => proxyGroups.forEach((proxies) => proxies.resumeTraffic()));
await sleep(900);
clearInterval(moveTimer);
ada.move({ x: 0, y: 0 });
const expectedX = 1000 - SPEED_MPS + (SPEED_MPS * (performance.now() - startTime)) / 1000;
await resumption;
await sleep(3000);
const x = await callAction(ada, "get_x");
console.log(`expected x ${expectedX.toFixed(1)}, x ${x.toFixed(1)}`);
expectAtMost("the distance in m from the point at which the player stopped", Math.abs(x - expectedX), 6);
