// While the link between two shards is cut, `ban` has status 200, but the user's second character in the other district stays
// online and goes on paying. --control leaves the link intact.
import { createCharacter } from "@nimbara/client";
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";

const proxyGroups = [];
const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, tables: "[players]\nmax_character_count = 2", async configureProcesses(cluster) {
  for (const shard of [0, 1]) for (const name of cluster.listReplicaNames(shard)) proxyGroups.push(await cluster.addProxies(name, 1 - shard));
} });
const options = { gateways: cluster.gateways, token: cluster.makeToken("ada") };
await createCharacter(options, "First");
const secondId = (await createCharacter(options, "Second")).id;
const ada = cluster.startClient("ada", { character: secondId });
await ada.ready;
const bob = await cluster.connectClient("bob");
for (const client of [ada, bob]) await teleportPlayer(client, 1900, 1900);
await cluster.requireApi("announce", { text: "The console logs in" });
await sleep(2000);

if (!IS_CONTROL) for (const proxies of proxyGroups) proxies.stallTraffic();
const { status } = await cluster.callApi("ban", { account: "ada", reason: "Cheating" });
await sleep(8000);
const code = await awaitResultCode((async () => ada.actions.remotePay(bob.self.id, 500))(), 10_000);
expectEqual(`whether ada's payment succeeds 8 s after a ban with status 200 (status ${status}, result ${code})`, status === 200 && code === "ok", false);
