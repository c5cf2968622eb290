// The active gateway and the standby hang together. The client waits for the unanswered probe until the standby's idle
// timeout, so it reaches the healthy third gateway after 14 s. --control kills the active gateway instead.
// Needs an idle machine.
import { Cluster, IS_CONTROL, callAction, expectAtMost, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ gatewayCount: 3 });
const client = await cluster.connectClient("ada");
await waitUntil("the client has a standby", () => client.standbyGateway);
await sleep(1500);
cluster.sendSignal(cluster.getGatewayName(client.standbyGateway), "SIGSTOP");
cluster.sendSignal(cluster.getGatewayName(client.activeGateway), IS_CONTROL ? "SIGKILL" : "SIGSTOP");
const startTime = performance.now();
await callAction(client, "ping");
expectAtMost("the action's latency in ms", Math.round(performance.now() - startTime), 5000);
