// A login waits in the queue, and is refused because its character is deleted or, with --ban, its user is banned. Its queue entry stays, and takes the
// next free slot for 10 s. --control cancels that login instead.
// Variants: --ban
import { createCharacter, deleteCharacter } from "@nimbara/client";
import { Cluster, IS_CONTROL, expectAtMost, hasOption, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: "[players]\nmax_player_count = 1\nmax_character_count = 2" });
const options = { gateways: cluster.gateways, token: cluster.makeToken("mallory") };
await createCharacter(options, "First");
const { id } = await createCharacter(options, "Second");
const holder = await cluster.connectClient("holder");
const queued = cluster.startClient("mallory", { character: id });
queued.ready.catch(() => {});
await sleep(1500);
if (IS_CONTROL) await queued.logout();
else if (hasOption("--ban")) await cluster.requireApi("ban", { account: "mallory", reason: "Spam" });
else await deleteCharacter(options, id);
await queued.ended;
await sleep(1500);
const ada = cluster.startClient("ada");
await sleep(1000);
await holder.logout();
const startTime = performance.now();
await ada.ready;
const waitMs = performance.now() - startTime;
expectAtMost("the wait for the free slot in ms", waitMs, 3000);
