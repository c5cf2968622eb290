// After a teleport has turned the character, `move` with the heading of the previous move sends nothing.
// --control chooses another heading before the teleport.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition } from "../../harness/index.js";

const cluster = await Cluster.start();
const client = await cluster.connectClient("ada");
client.move({ x: 0, y: 0 }, IS_CONTROL ? 1 : 0);
await client.confirmMove();
await callAction(client, "travel", { x: 60, y: 50, heading: 90 });
client.move({ x: 0, y: 0 }, 0);
expectEqual("whether the saved heading becomes 0", await pollCondition(() => client.location.heading === 0, 5000), true);
