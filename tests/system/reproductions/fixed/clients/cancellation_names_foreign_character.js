// A client's hello names another user's character, and it cancels that login before shard 0 has refused it. The gateway then saved a
// refusal in that character. --control names no character.
import { WebSocket } from "ws";
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand, sleep } from "../../harness/index.js";

let logProxies;
const cluster = await Cluster.start({ gatewayCount: 2, configureProcesses: async (city) => (logProxies = await city.addProxies("gateway-1", 0)) });
const ada = await cluster.connectClient("ada", { gateways: [cluster.gateways[0]] });
const delayedOptions = { gateways: [cluster.gateways[1]] };
await cluster.connectClient("bob", delayedOptions); // The gateway has reached the log.
logProxies.setDelay(100);

// The logout directly follows the hello.
class CancellingWebSocket extends WebSocket {
  emit(name, ...values) {
    const hasListener = super.emit(name, ...values);
    if (name === "open") client.logout();
    return hasListener;
  }
}
const client = cluster.startClient("eve", { ...delayedOptions, WebSocket: CancellingWebSocket, character: IS_CONTROL ? undefined : ada.self.id });
await client.ended;
await sleep(3000); // Shows that no refusal follows.
await callAction(ada, "ping");
await cluster.stopAllProcesses();
const records = await requireCommand("dump", `${cluster.directory}/data/replica-0`, "--format", "jsonl");
expectEqual("whether the log has a cancellation", records.includes("cancel_login"), false);
