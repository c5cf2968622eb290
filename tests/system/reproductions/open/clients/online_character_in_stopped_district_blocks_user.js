// If a district stops while a user plays there, the user can't play its other character in a healthy district, also after
// its client has logged out: the new login waits for the end of the former one, which only the stopped district can save.
// --control logs out before the outage.
import { IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";
import { awaitLogin, startUserWithTwoCharacters } from "../../harness/user_characters.js";

const { cluster, secondId, firstClient } = await startUserWithTwoCharacters({ hasPlayedSecond: true });
if (IS_CONTROL) await firstClient.logout();
await sleep(1000);
await cluster.stopProcesses(cluster.listReplicaNames(1));
await firstClient.logout();
expectEqual("the login of the second character", await awaitLogin(cluster.startClient("ada", { character: secondId })), secondId);
