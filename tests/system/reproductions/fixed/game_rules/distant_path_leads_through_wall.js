// `set_destination` on a borrowed NPC starts the path at the position of the lend, while the NPC keeps walking. It then returns to
// that position in a straight line, without collisions. Here the borrower's shard pauses for 2.6 s, the NPC rounds the end of a wall
// meanwhile, and walks back through it. --control omits the pause.
import assert from "node:assert/strict";
import { IS_CONTROL, callAction, expectEqual, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { makeBox, makePlane, startLevelCity } from "../../harness/levels.js";

// The wall is at x = 1800, from y = 0 to y = 60.
const cluster = await startLevelCity({ triangles: [...makePlane(1700, 0, 1900, 200, 0), ...makeBox(1799.5, 0, 0, 1800.5, 60, 4)], hasNavmesh: true, sideM: 2000,
  tables: '[placements.valet]\ntype = "npc_pedestrian"\nunique_key = "valet"\nposition_m = [1798, 45]',
  script: 'nimbara.define_action("send", function(_, values) return nimbara.set_destination(values.npc, 8, { x = values.x, y = values.y }) end)' }, { shardCount: 2 });
const [caller, observer] = await cluster.connectClients("ada", "bob");
await teleportPlayer(observer, 1805, 50);
const npc = await waitUntil("the NPC is in view", () => [...observer.objects.values()].find(({ kind }) => kind === "npc_pedestrian"));
const crossingYs = [];
let previous = { x: npc.x, y: npc.y };
observer.on("frame", () => {
  if (previous.x < 1800 !== npc.x < 1800 && Math.max(previous.y, npc.y) < 59) crossingYs.push(Math.round(npc.y));
  previous = { x: npc.x, y: npc.y };
});
for (let round = 0; round < 3 && crossingYs.length === 0; ++round) {
  assert.equal(await callAction(observer, "send", { npc: npc.id, x: 1798, y: 45 }), true);
  await waitUntil("the NPC is at its start", () => Math.hypot(npc.x - 1798, npc.y - 45) < 0.5);
  assert.equal(await callAction(observer, "send", { npc: npc.id, x: 1802, y: 30 }), true);
  await sleep(300);
  // The first pause only orders the events: the request is on its way before the borrower's shard pauses.
  if (!IS_CONTROL) cluster.sendSignal("node-1", "SIGSTOP");
  const action = caller.actions.call("send", { npc: npc.id, x: 1802, y: 45 });
  if (!IS_CONTROL) {
    await sleep(200);
    cluster.sendSignal(cluster.listReplicaNames(0), "SIGSTOP");
    cluster.sendSignal("node-1", "SIGCONT");
    await sleep(2600);
    cluster.sendSignal(cluster.listReplicaNames(0), "SIGCONT");
  }
  await requireOk(action);
  await sleep(2000);
  await waitUntil("the NPC has arrived", () => Math.hypot(npc.x - 1802, npc.y - 45) < 0.5);
}
expectEqual("the y coordinates at which the NPC has passed through the wall", crossingYs, []);
