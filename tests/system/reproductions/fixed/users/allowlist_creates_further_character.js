// `allowlist` accepts an account name with U+001F, which no login may have. For "ada", U+001F and "2", the form of a second
// character's key in the history, it creates a character with starting cash beyond max_character_count = 1.
// --control omits U+001F.
import { listCharacters } from "@nimbara/client";
import { Cluster, IS_CONTROL, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
await (await cluster.connectClient("ada")).logout();
const { status } = await cluster.callApi("allowlist", { account: IS_CONTROL ? "ada2" : "ada\u001f2" });
const { characters, maxCharacterCount } = await listCharacters({ gateways: cluster.gateways, token: cluster.makeToken("ada") });
expectEqual(`the number of ada's characters after allowlist (status ${status})`, characters.length, maxCharacterCount);
