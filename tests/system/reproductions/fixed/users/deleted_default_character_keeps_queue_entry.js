// A login that names no character waits in the queue, and the user deletes the character that it has chosen. The login continues with the other
// character, and is then cancelled. The first entry stays, and takes the next free slot for 10 s. --control deletes before the login.
import { createCharacter, deleteCharacter } from "@nimbara/client";
import { Cluster, IS_CONTROL, expectAtMost, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: "[players]\nmax_player_count = 1\nmax_character_count = 2" });
const options = { gateways: cluster.gateways, token: cluster.makeToken("ada") };
const { id } = await createCharacter(options, "First");
await createCharacter(options, "Second");
const holder = await cluster.connectClient("holder");
if (IS_CONTROL) await deleteCharacter(options, id);
const queued = cluster.startClient("ada");
queued.ready.catch(() => {});
await sleep(1500);
if (!IS_CONTROL) await deleteCharacter(options, id);
await sleep(1500);
await queued.logout();
await sleep(1500);
const bob = cluster.startClient("bob");
await sleep(700);
await holder.logout();
const startTime = performance.now();
await bob.ready;
expectAtMost("the wait for the free slot in ms", performance.now() - startTime, 3000);
