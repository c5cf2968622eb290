// With max_online_character_count = 2, a user's second login ends the first one as "replaced", if it names no character
// and the user's first character is deleted. The deleted character gets a slot, which counts as an online character.
// --control names the character in the second login.
import { createCharacter, deleteCharacter } from "@nimbara/client";
import { Cluster, IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: "[players]\nmax_character_count = 3\nmax_online_character_count = 2" });
const options = { gateways: cluster.gateways, token: cluster.makeToken("ada") };
const ids = [];
for (const name of ["First", "Second", "Third"]) ids.push((await createCharacter(options, name)).id);
await deleteCharacter(options, ids[0]);

const runningClient = await cluster.connectClient("ada", { character: ids[2] });
const newClient = await cluster.connectClient("ada", IS_CONTROL ? { character: ids[1] } : {});
expectEqual("the character of the second login", newClient.self.id, ids[1]);
const state = await Promise.race([runningClient.ended.then(({ reason, detail }) => `${reason}: ${detail}`), sleep(3000, "running")]);
expectEqual("the first session after the second of two permitted logins", state, "running");
