// A login that before_login refuses still ends the user's running session of another character, as "replaced".
// --control names the running session's own character in the refused login.
import { createCharacter } from "@nimbara/client";
import { Cluster, IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: "[players]\nmax_character_count = 2", script: `
nimbara.before_login(function(_, claims)
  if not claims.is_verified then nimbara.refuse("verify your account on the website first") end
end)` });
const options = { gateways: cluster.gateways, token: cluster.makeToken("ada") };
const ids = [(await createCharacter(options, "First")).id, (await createCharacter(options, "Second")).id];
const runningClient = await cluster.connectClient("ada", { character: ids[0], claims: { is_verified: true } });

const refusedClient = cluster.startClient("ada", { character: ids[IS_CONTROL ? 0 : 1] });
expectEqual("the end of the unverified login", (await refusedClient.ended).reason, "refused");
const state = await Promise.race([runningClient.ended.then(({ reason, detail }) => `${reason}: ${detail}`), sleep(3000, "running")]);
expectEqual("the running session after the refused login", state, "running");
