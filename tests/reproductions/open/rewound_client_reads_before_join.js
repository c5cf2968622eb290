// A modified client that resumes from position 0 reads a channel's events of the 250 ms before it joined.
// --control joins 1 s after the event.
import { DefaultWebSocket } from "../../../sdk/typescript/dist/web_socket_node.js";
import { ResumePoint } from "../../../sdk/typescript/dist/resume_point.js";
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk, sleep, waitUntil } from "../harness/index.js";

const { getPositions } = ResumePoint.prototype;
ResumePoint.prototype.getPositions = function () {
  return { ...getPositions.call(this), eventPositions: [] };
};
const sockets = [];
class RecordedSocket extends DefaultWebSocket {
  constructor(address) {
    super(address);
    sockets.push(this);
  }
}

const cluster = await Cluster.start({ tables: "[channels.radio]\nis_open = true",
  script: 'nimbara.define_action("broadcast", function(_, text) nimbara.emit_event("radio", text, {channel = "radio"}) end)' });
const speaker = await cluster.connectClient("speaker");
const listener = await cluster.connectClient("listener", { WebSocket: RecordedSocket });
const texts = [];
listener.onEvent("radio", (text) => texts.push(text));
for (let trial = 0; trial < (IS_CONTROL ? 3 : 200); ++trial) {
  await callAction(speaker, "broadcast", "before the join");
  if (IS_CONTROL) await sleep(1000);
  await requireOk(listener.actions.joinChannel("radio"));
  for (const socket of sockets.splice(0)) socket.terminate();
  await callAction(listener, "broadcast", `marker ${trial}`);
  await waitUntil("the listener has the marker", () => texts.includes(`marker ${trial}`));
  expectEqual("whether the listener has an event from before its join", texts.includes("before the join"), false);
  await requireOk(listener.actions.leaveChannel("radio"));
}
