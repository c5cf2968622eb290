// The active gateway crashes while the standby hangs. Before its switch to the third gateway, the client waits for 8,000
// bytes of padding, although its first frame is small. At 2,000 B/s its action waits over 5 s. --control omits the hang.
// Needs an idle machine.
import { once } from "node:events";
import net from "node:net";
import WebSocket from "ws";
import { Cluster, IS_CONTROL, awaitResultCode, expectAtMost, expectEqual, sleep, waitUntil } from "../../harness/index.js";

const BYTES_PER_MS = 2;
const DELAY_MS = 50; // In each direction.
const cluster = await Cluster.start({ gatewayCount: 3 });
const proxyHosts = new Map();
for (const { host, hostname, port } of cluster.gateways.map((address) => new URL(address))) {
  const server = net.createServer({ noDelay: true }, (downstream) => {
    const upstream = net.connect({ host: hostname, port, noDelay: true });
    let idleTime = 0;
    let delivery;
    for (const socket of [upstream, downstream]) socket.on("error", () => {}); // "close" follows.
    downstream.on("data", (bytes) => setTimeout(() => upstream.write(bytes), DELAY_MS)).on("close", () => upstream.destroy());
    upstream.on("close", () => downstream.destroy()).on("data", (bytes) => {
      idleTime = Math.max(idleTime, performance.now()) + bytes.length / BYTES_PER_MS;
      delivery = Promise.all([delivery, sleep(idleTime - performance.now() + DELAY_MS)]).then(() => downstream.write(bytes));
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  proxyHosts.set(host, `127.0.0.1:${server.address().port}`);
}
const client = await cluster.connectClient("ada", { WebSocket: class extends WebSocket {
  constructor(address, ...options) {
    super(Object.assign(new URL(address), { host: proxyHosts.get(new URL(address).host) }), ...options);
  }
} });
await waitUntil("the client has a standby", () => client.standbyGateway);
await sleep(2000);
if (!IS_CONTROL) cluster.sendSignal(cluster.getGatewayName(client.standbyGateway), "SIGSTOP");
await cluster.stopProcesses(cluster.getGatewayName(client.activeGateway));
const startTime = performance.now();
expectEqual("the action's result", await awaitResultCode(client.actions.call("ping"), 45_000), "ok");
const latencyMs = Math.round(performance.now() - startTime);
console.log(`latency: ${latencyMs} ms`);
expectAtMost("the action's latency in ms", latencyMs, 5000);
