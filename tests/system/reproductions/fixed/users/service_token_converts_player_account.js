// A service token logs in to the account of a user who has played only its second character. The first character becomes a
// service for good, and the user's tokens can then no longer list its characters. --control plays the first character.
import { createCharacter, listCharacters } from "@nimbara/client";
import { Cluster, IS_CONTROL, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: "[players]\nmax_character_count = 2" });
const options = { gateways: cluster.gateways, token: cluster.makeToken("ada") };
const ids = [(await createCharacter(options, "First")).id, (await createCharacter(options, "Second")).id];
await (await cluster.connectClient("ada", { character: ids[IS_CONTROL ? 0 : 1] })).logout();

const getOutcome = (request) => request.then(() => "ok", ({ reason }) => reason);
const serviceLogin = await getOutcome(cluster.connectClient("ada", { claims: { service: true } }));
const list = await getOutcome(listCharacters(options));
expectEqual("the outcomes", { serviceLogin, list }, { serviceLogin: "token_rejected", list: "ok" });
