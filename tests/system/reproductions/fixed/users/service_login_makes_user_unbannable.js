// A user has only played its second character. A service token for that account turns the first character into a service
// character, although an account stays a player from its first login on. `ban` then gets WRONG_KIND, and the user plays on.
// In --control the user has played its first character too.
import { createCharacter } from "@nimbara/client";
import { Cluster, IS_CONTROL, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: "[players]\nmax_character_count = 2" });
const options = { gateways: cluster.gateways, token: cluster.makeToken("sam") };
const firstId = (await createCharacter(options, "First")).id;
const secondId = (await createCharacter(options, "Second")).id;
if (IS_CONTROL) await (await cluster.connectClient("sam", { character: firstId })).logout();
await cluster.startClient("sam", { character: secondId }).ready;
const isServiceAdmitted = await cluster.startClient("sam", { claims: { service: true } }).ready.then(() => true, () => false);
const { body } = await cluster.callApi("ban", { account: "sam", reason: "Cheating" });
expectEqual("whether the service login succeeds, and the ban's result", [isServiceAdmitted, body.result], [false, "OK"]);
