// After a teleport or `enter`, TypeScript's `getPose` keeps the heading of the last move, and a move without a heading
// saves that one again. The play page therefore ignores every destination's heading. --control sends no earlier move.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start();
const client = await cluster.connectClient("ada");
if (!IS_CONTROL) await client.confirmMove();
await callAction(client, "travel", { x: 100, y: 100, heading: 180 });
await sleep(2000);
expectEqual("the heading of getPose", client.getPose(client.self).heading, client.location.heading);
