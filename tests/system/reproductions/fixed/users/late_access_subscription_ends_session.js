// A user cancels the first login of a second character while the link between two shards is stalled, and plays the first
// character instead. When the link resumes, that session ends as "replaced", although no other character is online.
// --control omits the cancelled login.
import { createCharacter } from "@nimbara/client";
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";

const proxyGroups = [];
const cluster = await Cluster.start({ shardCount: 2, tables: "[players]\nmax_character_count = 2", configureProcesses: async (cluster) => {
  for (const shard of [0, 1]) {
    for (const name of cluster.listReplicaNames(shard)) proxyGroups.push(await cluster.addProxies(name, 1 - shard));
  }
} });
const formerClient = await cluster.connectClient("ada");
await teleportPlayer(formerClient, 1900, 1900);
await sleep(1000);
await formerClient.logout();
const { id } = await createCharacter({ gateways: cluster.gateways, token: cluster.makeToken("ada") }, "Second");

for (const proxies of proxyGroups) proxies.stallTraffic();
if (!IS_CONTROL) {
  const cancelledClient = cluster.startClient("ada", { character: id });
  await sleep(500);
  await cancelledClient.logout();
}
const client = await cluster.connectClient("ada");
for (const proxies of proxyGroups) proxies.resumeTraffic();
await sleep(5000);
expectEqual("an action of the first character", await awaitResultCode(client.actions.call("ping")), "ok");
