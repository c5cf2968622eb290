// While the district of one character is down, listCharacters times out for a client with two gateways and a round trip
// of 400 ms. A heartbeat that precedes the client's first ping reports the stopped shard, so the client leaves each
// gateway before its 5 s wait for that district has ended. --control adds no delay.
import { createCharacter, listCharacters } from "@nimbara/client";
import { Cluster, IS_CONTROL, ProxyGroup, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, gatewayCount: 2, tables: "[players]\nmax_character_count = 2" });
// Each gateway has a player in district 1, and so keeps its link to shard 1.
for (const [index, address] of cluster.gateways.entries()) {
  await teleportPlayer(await cluster.connectClient(`player${index}`, { gateways: [address] }), 1900, 1900);
}
const proxies = await ProxyGroup.start(cluster.gateways);
const options = { gateways: proxies.addresses, token: cluster.makeToken("ada") };
await createCharacter(options, "First");
const client = await cluster.connectClient("ada", { character: (await createCharacter(options, "Second")).id });
await teleportPlayer(client, 1900, 1900);
await sleep(1000);
await client.logout();
await cluster.stopProcesses(cluster.listReplicaNames(1));
await sleep(9000); // Longer than any timeout of a connection attempt.

if (!IS_CONTROL) proxies.setDelay(200);
const outcome = await listCharacters(options).then(({ characters }) => characters.map(({ isUnavailable }) => isUnavailable), ({ message }) => message);
expectEqual("isUnavailable of each listed character", outcome, [false, true]);
