// A player sends an action whose text is not UTF-8. Protobuf's own logger then writes plain lines into the JSON log of the node.
// --control sends valid text.
import { Cluster, IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ configureProcesses(cluster) {
  for (const name of cluster.commandLines.keys()) cluster.environments.set(name, { NIMBARA_LOG_FORMAT: "json" });
} });
const client = await cluster.connectClient("ada");
// The library encodes only valid text, so the script replaces one byte of the outgoing message.
const { default: WebSocket } = await import("ws");
const sendMessage = WebSocket.prototype.send;
WebSocket.prototype.send = function (bytes, ...rest) {
  const message = Buffer.from(bytes);
  if (!IS_CONTROL && message.includes("marker")) message[message.indexOf("marker")] = 0xff;
  return sendMessage.call(this, message, ...rest);
};
const { code } = await client.actions.chat("marker");
await sleep(500);
const plainLines = [...cluster.commandLines.keys()].flatMap((name) => cluster.readLog(name).split("\n")).filter((line) => line && !line.startsWith('{"time"'));
expectEqual(`the log lines that are not JSON, after a chat with the result ${code}`, plainLines, []);
