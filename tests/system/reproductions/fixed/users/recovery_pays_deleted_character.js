// A forced recovery of district 1 loses a character's deletion, which shard 0 keeps. `status` names no gap. The character can't
// log in, but keeps a payment. --control loses no record.
import { createCharacter, deleteCharacter } from "@nimbara/client";
import { Cluster, IS_CONTROL, expectEqual, pollCondition, requireCommand, requireOk, sleep, teleportPlayer } from "../../harness/index.js";
import { forceRecovery } from "../../harness/recovery.js";
import { awaitLogin } from "../../harness/user_characters.js";

const cluster = await Cluster.start({ shardCount: 2, tables: "[players]\nmax_character_count = 2" });
const options = { gateways: cluster.gateways, token: cluster.makeToken("ada") };
await createCharacter(options, "First");
const { id } = await createCharacter(options, "Second");
const ada = await cluster.connectClient("ada", { character: id });
await teleportPlayer(ada, 1900, 1900);
await cluster.waitForObjects(1);
await ada.logout();
const bob = await cluster.connectClient("bob");
await sleep(3000);

await forceRecovery(cluster, 1, IS_CONTROL, () => deleteCharacter(options, id));
const hasGap = (await requireCommand("status", cluster.directory)).includes("Gap");
if (!hasGap) await requireOk(bob.actions.remotePay(id, 100)); // A fenced shard takes no payment.
await sleep(3000);
const isReturned = await pollCondition(() => bob.privateState.balance === 500, 20_000);
const login = await awaitLogin(cluster.startClient("ada", { character: id }));
expectEqual(`whether a character whose login is ${login} keeps a payment, without a gap`, login === "refused" && !isReturned && !hasGap, false);
