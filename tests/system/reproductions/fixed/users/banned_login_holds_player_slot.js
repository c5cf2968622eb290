// The refused login of a banned user keeps a player slot for 10 s, so another player waits in the queue of an empty city.
// --control omits the banned user's login.
import { Cluster, IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: "[players]\nmax_player_count = 1",
  script: 'nimbara.define_action("ban_self", function(player) nimbara.ban_user(player, "cheating") end)' });
const bannedClient = await cluster.connectClient("mallory");
bannedClient.actions.call("ban_self");
await bannedClient.ended;
await sleep(1000);
if (!IS_CONTROL) expectEqual("the banned user's login", (await cluster.startClient("mallory").ended).reason, "banned");

const queuePositions = [];
const startTime = performance.now();
await cluster.connectClient("ada", { onQueue: ({ position }) => queuePositions.push(position) });
console.log(`the login took ${Math.round(performance.now() - startTime)} ms`);
expectEqual("the queue positions of a login while no player is online", queuePositions, []);
