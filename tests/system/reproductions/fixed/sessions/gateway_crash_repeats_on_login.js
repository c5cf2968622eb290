// A gateway crashes after a login is saved, and before its welcome arrives. The client repeats its hello, so
// one Client.connect runs on_login, on_logout and on_login again. --control delivers the welcome first.
import WebSocket from "ws";
import { Cluster, IS_CONTROL, callAction, expectEqual, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ gatewayCount: 2, tables: '[types.character.fields]\ncalls = { type = "text", visibility = "public" }', script: `
nimbara.on_login(function(player) player.fields.calls = player.fields.calls .. "login;" end)
nimbara.on_logout(function(player) player.fields.calls = player.fields.calls .. "logout;" end)
nimbara.define_action("get_calls", function(player) return player.fields.calls end)` });
const observer = await cluster.connectClient("observer", { gateways: [cluster.gateways[1]] });
let isDownlinkCut = !IS_CONTROL;
class LossyWebSocket extends WebSocket {
  emit(name, ...values) {
    return name === "message" && (this.isCut ??= isDownlinkCut) ? false : super.emit(name, ...values);
  }
}
const player = cluster.startClient("ada", { gateways: [cluster.gateways[0]], WebSocket: LossyWebSocket });
await waitUntil("the login is saved", () => [...observer.objects.values()].some((object) => object !== observer.self && object.fields.calls));
if (IS_CONTROL) await player.ready;
await cluster.stopProcesses("gateway-0");
isDownlinkCut = false;
cluster.startProcesses("gateway-0");
await player.ready;
expectEqual("the handler calls of one login", await callAction(player, "get_calls"), "login;");
