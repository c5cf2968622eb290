// A forced recovery of shard 0 loses the slot with which a character has logged in to shard 1, and the fence reports no
// gap. Its user then plays two characters at once, although max_online_character_count is 1.
// --control keeps the leader's disk, so the recovery loses no record.
import { createCharacter } from "@nimbara/client";
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";
import { forceRecovery } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, tables: "[players]\nmax_character_count = 2" });
const options = { gateways: cluster.gateways, token: cluster.makeToken("ada") };
const characters = [await createCharacter(options, "First"), await createCharacter(options, "Second")];
for (const { id } of characters) {
  const client = await cluster.connectClient("ada", { character: id });
  await teleportPlayer(client, 1900, 1900);
  await client.logout();
}
await sleep(3000);
let firstClient;
await forceRecovery(cluster, 0, IS_CONTROL, async () => (firstClient = await cluster.connectClient("ada", { character: characters[0].id })));

const gaps = (await cluster.fetchStatus(0)).recovery_fence?.gaps ?? [];
if (gaps.length > 0) {
  expectEqual("whether a lossless recovery reports a gap", IS_CONTROL, false);
} else {
  const secondClient = await cluster.connectClient("ada", { character: characters[1].id });
  await sleep(6000);
  const codes = await Promise.all([firstClient, secondClient].map((client) => awaitResultCode(client.actions.call("ping"), 10_000)));
  expectEqual(`the count of the user's characters that can act (${codes})`, codes.filter((code) => code === "ok").length, 1);
}
