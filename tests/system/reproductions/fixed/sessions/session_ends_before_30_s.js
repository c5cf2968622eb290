// Sessions of standing players expire when the only gateway is down for 26 s. --control has 18 s.
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start();
const clients = [];
// Their keep-alives are spread over the whole interval of 5 s.
for (let index = 0; index < 25; ++index, await sleep(200)) clients.push(await cluster.connectClient(`player-${index}`));
await cluster.stopProcesses("gateway-0");
await sleep(IS_CONTROL ? 18_000 : 26_000);
cluster.startProcesses("gateway-0");
const codes = await Promise.all(clients.map((client) => awaitResultCode(client.actions.call("ping"))));
expectEqual("the set of results after the outage", [...new Set(codes)], ["ok"]);
