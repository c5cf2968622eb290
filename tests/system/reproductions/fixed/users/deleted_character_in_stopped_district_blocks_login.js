// While the district of a user's deleted first character is down, a login without `character` never completes, although
// the user's only character is in a healthy district. listCharacters then also lists the deleted character, first.
// --control names the remaining character in the login.
import { deleteCharacter, listCharacters } from "@nimbara/client";
import { IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";
import { awaitLogin, startUserWithTwoCharacters } from "../../harness/user_characters.js";

const { cluster, options, firstId, secondId, firstClient } = await startUserWithTwoCharacters({ hasPlayedSecond: true });
await firstClient.logout();
await deleteCharacter(options, firstId);
await sleep(1000);
await cluster.stopProcesses(cluster.listReplicaNames(1));
console.log({ deletedId: firstId, listedIds: (await listCharacters(options)).characters.map(({ id }) => id) });
expectEqual("the login", await awaitLogin(cluster.startClient("ada", IS_CONTROL ? { character: secondId } : {})), secondId);
