// With max_online_character_count = 2, a third login must replace the oldest session. It replaces the newest one if that
// was a second login of an online character, as after a page reload. --control logs out before that second login.
import { createCharacter } from "@nimbara/client";
import { Cluster, IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: "[players]\nmax_character_count = 3\nmax_online_character_count = 2" });
const options = { gateways: cluster.gateways, token: cluster.makeToken("ada") };
const ids = [];
for (const name of ["First", "Second", "Third"]) ids.push((await createCharacter(options, name)).id);
const formerClient = await cluster.connectClient("ada", { character: ids[0] });
const olderClient = await cluster.connectClient("ada", { character: ids[1] });
if (IS_CONTROL) await formerClient.logout();
else formerClient.abortSession();
const newerClient = await cluster.connectClient("ada", { character: ids[0] });

await cluster.connectClient("ada", { character: ids[2] });
await sleep(1000);
expectEqual("isLoggedIn of the older and the newer session", [olderClient.isLoggedIn, newerClient.isLoggedIn], [false, true]);
