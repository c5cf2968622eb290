// The replicas restart from checkpoints, one at a time, without a gap. 16 s later the gateways restart, one at a time,
// and the client gets the gap flag, although the city has never had an event. --control omits the replicas' restarts.
import { Cluster, IS_CONTROL, expectEqual, recordChat, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({
  gatewayCount: 2,
  configureProcesses(city) {
    // With the default interval, a city with 30 players has a checkpoint at SIGTERM too.
    for (const name of city.listReplicaNames(0)) city.commandLines.get(name).push("--checkpoint-interval", 4096);
  },
});
const ada = await cluster.connectClient("ada");
const record = recordChat(ada);
setInterval(() => ada.move({ x: Math.random(), y: Math.random() }), 100);
await sleep(4000);
for (const name of IS_CONTROL ? [] : cluster.listReplicaNames(0)) {
  await cluster.stopProcesses(name, "SIGTERM");
  cluster.startProcesses(name);
  await sleep(1000);
  await cluster.waitForVoters(0, 3);
}
await sleep(16_000);
console.log(`the gap flag before the gateways' restarts: ${record.hasEventGap}`);
for (const name of ["gateway-0", "gateway-1"]) {
  await waitUntil("the client has a standby", () => ada.standbyGateway);
  await cluster.stopProcesses(name, "SIGTERM");
  cluster.startProcesses(name);
  await sleep(2000);
}
expectEqual("the gap flag", record.hasEventGap, false);
