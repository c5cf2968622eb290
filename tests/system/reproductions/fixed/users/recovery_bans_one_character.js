// A forced recovery of shard 0 loses a ban, which the user's second character has saved in district 1. `status` names no gap,
// the export shows no ban and the first character plays, but the second is refused as banned. --control loses no record.
import { createCharacter } from "@nimbara/client";
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand, sleep, teleportPlayer } from "../../harness/index.js";
import { forceRecovery } from "../../harness/recovery.js";
import { awaitLogin } from "../../harness/user_characters.js";

const cluster = await Cluster.start({ shardCount: 2, tables: "[players]\nmax_character_count = 2",
  script: 'nimbara.define_action("ban", function(_, character) nimbara.ban_user(character, "Cheating") end)' });
const options = { gateways: cluster.gateways, token: cluster.makeToken("ada") };
const firstId = (await createCharacter(options, "First")).id;
const secondId = (await createCharacter(options, "Second")).id;
const ada = await cluster.connectClient("ada", { character: secondId });
await teleportPlayer(ada, 1900, 1900);
await cluster.waitForObjects(1);
const moderator = await cluster.connectClient("moderator");
await sleep(3000);

await forceRecovery(cluster, 0, IS_CONTROL, async () => {
  await callAction(moderator, "ban", firstId);
  await sleep(3000);
});
const hasGap = (await requireCommand("status", cluster.directory)).includes("Gap");
const outcomes = [];
for (const character of [firstId, secondId]) outcomes.push(await awaitLogin(cluster.startClient("ada", { character })));
expectEqual(`whether exactly one character is banned (logins: ${outcomes}), without a gap`,
  outcomes.filter((outcome) => outcome === "banned").length === 1 && !hasGap, false);
