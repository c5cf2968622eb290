// District 1 has deleted a character, and the console shows that, but its report to shard 0 is delayed. `undelete` then has
// the result OK, and the character stays deleted. --control leaves the link intact.
import { createCharacter, deleteCharacter } from "@nimbara/client";
import { Cluster, IS_CONTROL, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";

const proxyGroups = [];
const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, tables: "[players]\nmax_character_count = 2", async configureProcesses(cluster) {
  for (const name of cluster.listReplicaNames(1)) proxyGroups.push(await cluster.addProxies(name, 0));
} });
const options = { gateways: cluster.gateways, token: cluster.makeToken("ada") };
await createCharacter(options, "First");
const { id } = await createCharacter(options, "Second");
const client = await cluster.connectClient("ada", { character: id });
await teleportPlayer(client, 1900, 1900);
await cluster.waitUntilConsoleShowsShard(`id:${id}`, 1);
await client.logout();
await cluster.requireApi("announce", { text: "The console logs in" });
await sleep(2000);

if (!IS_CONTROL) for (const proxies of proxyGroups) proxies.stallTraffic();
const deletion = deleteCharacter(options, id);
await cluster.waitForEntry(`id:${id}`, ({ name }) => name === "character_deletion");
if (IS_CONTROL) await deletion;
const values = { account: "ada", character: 2, reason: "Appeal" };
const headers = { "Idempotency-Key": "undelete" };
const firstResponse = cluster.callApi("undelete", values, headers);
await cluster.waitForEntry(`id:${id}`, ({ name }) => name === "staff_action");
await sleep(1000);
for (const proxies of proxyGroups) proxies.resumeTraffic();
await Promise.allSettled([deletion, firstResponse]);
await cluster.waitForOperations();
const { body } = await cluster.callApi("undelete", values, headers);
const outcome = await cluster.startClient("ada", { character: id }).ready.then(() => "logged in", ({ message }) => message);
expectEqual(`the login after an undelete with the result ${body.result}`, body.result === "OK" ? outcome : "logged in", "logged in");
