// A forced recovery loses a user's first character, and `restore --from-replicas` gives the user a new one. The second
// character still follows the lost one, so a later ban of the user does not cover it. --control loses no record.
import { createCharacter } from "@nimbara/client";
import { Cluster, IS_CONTROL, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";
import { forceRecovery, restoreInPlace } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, tables: "[players]\nmax_character_count = 2" });
await (await cluster.connectClient("ada")).logout();
const second = await createCharacter({ gateways: cluster.gateways, token: cluster.makeToken("ada") }, "Second");
const logIn = (character) => cluster.startClient("ada", { character });
const secondClient = logIn(second.id);
await secondClient.ready;
await secondClient.logout();

const firstClient = await cluster.connectClient("ada");
await forceRecovery(cluster, 1, IS_CONTROL, () => teleportPlayer(firstClient, 1500, 500));
firstClient.abortSession();
console.log(await restoreInPlace(cluster));
await cluster.waitForConsole();

await cluster.connectClient("ada");
await cluster.requireApi("ban", { account: "ada", reason: "cheating" });
await sleep(2000); // The first character would send the ban to the second in this time.
const tryLogin = (character) => logIn(character).ready.then(() => "logged in", (error) => error.reason);
expectEqual("the outcomes of the banned user's logins", [await tryLogin(undefined), await tryLogin(second.id)], ["banned", "banned"]);
