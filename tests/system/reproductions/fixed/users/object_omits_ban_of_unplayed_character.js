// `object` shows no ban for a banned user's further character that has never logged in. --control has played it once.
import { createCharacter } from "@nimbara/client";
import { Cluster, IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: "[players]\nmax_character_count = 2" });
const options = { gateways: cluster.gateways, token: cluster.makeToken("ada") };
await createCharacter(options, "First");
const secondId = (await createCharacter(options, "Second")).id;
if (IS_CONTROL) {
  const client = cluster.startClient("ada", { character: secondId });
  await client.ready;
  await client.logout();
}
await cluster.requireApi("allowlist", { account: "ada" });
await cluster.requireApi("ban", { account: "ada", reason: "Cheating" });
await sleep(1000);
const { ban, is_allowlisted } = await cluster.requireApi(`object?object=id:${secondId}`);
expectEqual("the ban's reason and is_allowlisted", [ban?.reason, is_allowlisted], ["Cheating", true]);
