// While the district of a user's offline first character is down, the user can't log in with a character in a healthy
// district that has not logged in before. The first login waits for the first character's copy of the bans.
// --control logs the second character in once before the outage.
import { IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";
import { awaitLogin, startUserWithTwoCharacters } from "../../harness/user_characters.js";

const { cluster, secondId, firstClient } = await startUserWithTwoCharacters({ hasPlayedSecond: IS_CONTROL });
await firstClient.logout();
await sleep(1000);
await cluster.stopProcesses(cluster.listReplicaNames(1));
expectEqual("the login of the second character", await awaitLogin(cluster.startClient("ada", { character: secondId })), secondId);
