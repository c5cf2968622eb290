// On a level, `grapple` pulls its target to the actor and resets the target's speed allowance. Two players who take turns to report
// a position 2.3 m ahead, and to grapple and release the other, travel at about three times max_speed_mps, without a violation.
// --control omits the grapples.
import { IS_CONTROL, expectAtMost } from "../../harness/index.js";
import { makePlane, startLevelCity } from "../../harness/levels.js";

const cluster = await startLevelCity({ sideM: 1000, triangles: makePlane(0, 0, 1000, 1000, 0) });
let [leader, follower] = await cluster.connectClients("ada", "bob");
const waitForFrame = (client) => new Promise((resolve) => { const removeListener = client.on("frame", () => resolve(removeListener())); });
const startTime = performance.now();
for (; performance.now() < startTime + 8000; [leader, follower] = [follower, leader]) {
  const sequence = leader.reportPose({ x: (IS_CONTROL ? leader : follower).location.x + 2.3, y: 10 });
  while (leader.self.lastMoveSequence < sequence) await waitForFrame(leader);
  if (!IS_CONTROL) await Promise.all([leader.actions.grapple(follower.self), leader.actions.release()]);
}
const speed = (Math.min(leader.location.x, follower.location.x) - 10) / ((performance.now() - startTime) / 1000);
expectAtMost("the mean speed of both players in m/s", speed, 8.5);
