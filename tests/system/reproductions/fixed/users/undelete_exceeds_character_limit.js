// A user deletes a character and creates another. Staff then undelete the first, and the user has 3 playable characters with
// max_character_count = 2. --control omits the undelete.
import { createCharacter, deleteCharacter, listCharacters } from "@nimbara/client";
import { Cluster, IS_CONTROL, expectAtMost, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: "[players]\nmax_character_count = 2\ndeletion_cooldown_hours = 0" });
const options = { gateways: cluster.gateways, token: cluster.makeToken("ada") };
await createCharacter(options, "First");
const { id } = await createCharacter(options, "Second");
await deleteCharacter(options, id);
await createCharacter(options, "Third");
await waitUntil("the console knows the character", async () => (await cluster.callApi(`object?object=id:${id}`)).status === 200);
if (!IS_CONTROL) await cluster.callApi("undelete", { account: "ada", character: 2, reason: "appeal" });
expectAtMost("the number of characters", (await listCharacters(options)).characters.length, 2);
