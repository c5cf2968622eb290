// A client receives whole tiles, and so the public state of an object at 159 m, although its view radius is 100 m.
// --control puts the object at 900 m.
import WebSocket from "ws";
import { Cluster, IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: `[placements.vault]\ntype = "prop"\nname = "Distant vault"\nposition_m = [${IS_CONTROL ? 950 : 190}, 126]` });
const messages = [];
class RecordingWebSocket extends WebSocket {
  constructor(address) {
    super(address);
    this.addEventListener("message", ({ data }) => messages.push(Buffer.from(data)));
  }
}
await cluster.connectClient("ada", { WebSocket: RecordingWebSocket });
await sleep(3000);
expectEqual("whether the received bytes have the object's name", Buffer.concat(messages).includes("Distant vault"), false);
