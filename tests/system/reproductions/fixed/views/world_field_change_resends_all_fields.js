// Each change of one world field resends all of them to every client, past the limit of the downlink. Here an integer
// changes in every step, beside 31 constant texts of 1,000 bytes. In --control those texts are empty.
import WebSocket from "ws";
import { Cluster, IS_CONTROL, callAction, expectAtMost, sleep } from "../../harness/index.js";

const texts = Array.from({ length: 31 }, (_, index) => `text${index} = { type = "text", default = "${"a".repeat(IS_CONTROL ? 0 : 1000)}" }`);
const cluster = await Cluster.start({
  tables: `[world_fields]\nstep_count = { type = "integer" }\n${texts.join("\n")}`,
  script: `
nimbara.on_timer("count_step", function() nimbara.set_world_field("step_count", nimbara.get_world_field("step_count") + 1) end)
nimbara.define_action("start_timer", function(player) nimbara.set_timer(player, "count_step", 0.05, {interval = 0.05}) end)`,
});

let receivedByteCount = 0;
class CountingSocket extends WebSocket {
  constructor(...values) {
    super(...values);
    this.on("message", (bytes) => (receivedByteCount += bytes.byteLength));
  }
}
await callAction(await cluster.connectClient("ada", { WebSocket: CountingSocket }), "start_timer");
await sleep(2000);
receivedByteCount = 0;
await sleep(5000);
expectAtMost("the mean downlink over 5 s, in kB/s", Math.round(receivedByteCount / 5000), 250);
