// Staff freeze a character so that its goods stay. Its user deletes it, and before_character_delete passes its cash on, although
// a frozen character can only chat, also after a logout. --control omits the deletion.
import { createCharacter, deleteCharacter } from "@nimbara/client";
import { Cluster, IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: "[players]\nmax_character_count = 2", script: `
nimbara.before_character_delete(function(character)
  nimbara.transfer_money(character, nimbara.find_by_key("account:" .. character.account), character.balance)
end)` });
const options = { gateways: cluster.gateways, token: cluster.makeToken("ada") };
await createCharacter(options, "First");
const frozenId = (await createCharacter(options, "Second")).id;
const client = cluster.startClient("ada", { character: frozenId });
await client.ready;
await sleep(500); // The console reads the second character.
await cluster.requireApi("freeze", { account: "ada", character: 2, reason: "Holds stolen cash" });
await client.logout();
if (!IS_CONTROL) await deleteCharacter(options, frozenId).catch(() => {}); // A refusal is right.
await sleep(1000);
const { is_frozen, balance } = await cluster.requireApi(`object?object=id:${frozenId}`);
expectEqual("is_frozen and the balance of the character", [is_frozen, balance], [true, 500]);
