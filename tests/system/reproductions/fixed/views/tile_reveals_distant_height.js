// A tile has no vertical limit, so a client receives the public state of an object that is 900 m above it.
// --control puts the object 900 m to the east instead.
import WebSocket from "ws";
import { Cluster, IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({
  tables: `[placements.vault]\ntype = "prop"\nname = "Distant vault"\nposition_m = ${IS_CONTROL ? "[950, 50, 0]" : "[50, 50, 900]"}`,
});
const messages = [];
class RecordingWebSocket extends WebSocket {
  constructor(address) {
    super(address);
    this.addEventListener("message", ({ data }) => messages.push(Buffer.from(data)));
  }
}
const client = await cluster.connectClient("ada", { WebSocket: RecordingWebSocket });
await sleep(1000);
expectEqual("the count of objects in view", client.objects.size, 1);
expectEqual("whether the received bytes have the name of an object at 900 m", Buffer.concat(messages).includes("Distant vault"), false);
