// On a level, a grapple pulls its target's whole group to the actor, also a frozen member. A script freezes a carried player, which stops
// the group. A third player then grapples and releases the carrier, and so takes the frozen player along, 9 m at a time.
// --control grapples the frozen player after its release, which is refused.
import assert from "node:assert/strict";
import { IS_CONTROL, callAction, expectEqual, requireOk, sleep, teleportPlayer } from "../../harness/index.js";
import { makePlane, startLevelCity } from "../../harness/levels.js";

const cluster = await startLevelCity({ triangles: makePlane(0, 0, 200, 200, 0),
  script: 'nimbara.define_action("freeze", function(_, _, target) target.is_frozen = true end)' });
const [carrier, suspect, accomplice] = await cluster.connectClients("carrier", "suspect", "accomplice");
await requireOk(carrier.actions.grapple(suspect.self.id));
await callAction(accomplice, "freeze", {}, suspect.self.id);
carrier.move({ x: 4, y: 0 });
await sleep(1000);
carrier.move({ x: 0, y: 0 });
assert.equal(suspect.location.x, 10);
if (IS_CONTROL) await requireOk(carrier.actions.release());
for (const x of [19, 28, 37]) {
  await teleportPlayer(accomplice, x, 10);
  console.log((await accomplice.actions.grapple((IS_CONTROL ? suspect : carrier).self.id)).code);
  await accomplice.actions.release();
}
await sleep(500);
assert.ok(suspect.self.isFrozen);
expectEqual("the frozen player's x coordinate", suspect.location.x, 10);
