// A user plays its second character in a healthy district, while the district of its offline first character is down. A ban
// stays pending, so the player stays online, and logs in again after a kick. --control has the first character in district 0.
import { createCharacter } from "@nimbara/client";
import { Cluster, IS_CONTROL, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, tables: "[players]\nmax_character_count = 2" });
const options = { gateways: cluster.gateways, token: cluster.makeToken("ada") };
const firstId = (await createCharacter(options, "First")).id;
const secondId = (await createCharacter(options, "Second")).id;
const firstClient = await cluster.connectClient("ada", { character: firstId });
await teleportPlayer(firstClient, IS_CONTROL ? 100 : 1900, 1900);
await cluster.waitUntilConsoleShowsShard("ada", IS_CONTROL ? 0 : 1);
await firstClient.logout();
await cluster.startClient("ada", { character: secondId }).ready;
await cluster.requireApi("announce", { text: "The console logs in" });
await sleep(3000);

await cluster.stopProcesses(cluster.listReplicaNames(1));
const ban = await cluster.callApi("ban", { account: "ada", reason: "Cheating" });
const kick = await cluster.callApi("kick", { account: "ada", reason: "Cheating" });
const login = cluster.startClient("ada", { character: secondId }).ready.then(() => "online", ({ reason }) => reason);
expectEqual(`the ban's result and the next login, after a kick with the result ${kick.body.result}`,
  [ban.body.result, await Promise.race([login, sleep(10_000, "no_login")])], ["OK", "banned"]);
