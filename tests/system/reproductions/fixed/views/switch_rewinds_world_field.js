// While shard 0 is down, a gateway switch rewinds a world field that the client has already received: nothing makes the
// next gateway wait for the fields' versions. The client's own district is healthy.
// --control omits the stop of shard 0.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 4, gatewayCount: 2, tables: '[world_fields]\nweather = { type = "text", default = "clear" }',
  script: 'nimbara.define_action("set_weather", function(_, value) nimbara.set_world_field("weather", value) end)' });
await cluster.stopProcesses("gateway-1", "SIGTERM");
const writer = await cluster.connectClient("writer", { gateways: [cluster.gateways[0]] });
const reader = await cluster.connectClient("reader");
await teleportPlayer(writer, 100, 1900); // District 1.
await teleportPlayer(reader, 1900, 100); // District 2.
cluster.startProcesses("gateway-1");
await waitUntil("the reader has a standby", () => reader.standbyGateway === cluster.gateways[1]);
await sleep(2000);

if (!IS_CONTROL) await cluster.stopProcesses(cluster.listReplicaNames(0));
await callAction(writer, "set_weather", "rain");
await waitUntil("the reader has the new weather", () => reader.worldFields.weather === "rain");
await sleep(2000);
const shownValues = ["rain"];
reader.on("worldFields", ({ weather }) => shownValues.push(weather));
await cluster.stopProcesses("gateway-0", "SIGTERM");
await callAction(reader, "ping");
expectEqual("the reader's weather before and after the switch", shownValues, ["rain"]);
