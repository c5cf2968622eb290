// A player logs in 31 m from a standing character, walks up to it, and never gets its posture. The gateway's second frame
// has only that posture, so it drops the frame as empty, but records the posture as sent.
// --control puts the character at 33 m, which is beyond the margin of the near set.
import { Cluster, IS_CONTROL, expectEqual, pollCondition, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start();
const actor = await cluster.connectClient("actor");
await teleportPlayer(actor, IS_CONTROL ? 83 : 81, 50);
actor.setPosture({ animationState: Uint8Array.of(7) });
await actor.confirmMove();
for (let trial = 1; trial <= 5; ++trial) {
  const viewer = await cluster.connectClient(`viewer${trial}`);
  await sleep(1000);
  viewer.move({ x: 8, y: 0 });
  await waitUntil("the viewer is within 20 m", () => actor.self.x - viewer.self.x < 20);
  const getShownState = () => viewer.objects.get(actor.self.id).posture.animationState[0];
  await pollCondition(() => getShownState() === 7, 1500);
  expectEqual(`the actor's animation state within 20 m in trial ${trial}`, getShownState(), 7);
  await viewer.logout();
}
