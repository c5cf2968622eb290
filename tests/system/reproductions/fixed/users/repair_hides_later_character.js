// A forced recovery loses the second of a user's three characters. After `restore --from-replicas` the third one is intact,
// and no repair names it, but the user can neither list nor play it. --control loses no record.
import { createCharacter, listCharacters } from "@nimbara/client";
import { Cluster, IS_CONTROL, expectEqual, teleportPlayer } from "../../harness/index.js";
import { forceRecovery, restoreInPlace } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, tables: "[players]\nmax_character_count = 3" });
const getOptions = () => ({ gateways: cluster.gateways, token: cluster.makeToken("ada") });
await (await cluster.connectClient("ada")).logout();
const second = await createCharacter(getOptions(), "Second");
const third = await createCharacter(getOptions(), "Third");
const client = await cluster.connectClient("ada", { character: second.id });
await forceRecovery(cluster, 1, IS_CONTROL, () => teleportPlayer(client, 1500, 500));
client.abortSession();
console.log(await restoreInPlace(cluster));

const isListed = (await listCharacters(getOptions())).characters.some(({ id }) => id === third.id);
const login = await cluster.startClient("ada", { character: third.id }).ready.then(() => "logged in", (error) => error.reason);
expectEqual("the user's access to its third character", { isListed, login }, { isListed: true, login: "logged in" });
