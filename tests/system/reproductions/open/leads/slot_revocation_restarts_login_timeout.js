// With max_player_count, a login whose before_login waits for a stopped district is never refused: the revocation of its unused
// ticket restarts the wait of 20 s, until the client's own timeout. In --control the city has no player limit.
import { Cluster, IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, script: `
nimbara.before_login(function(character) character.name = nimbara.find_by_key("registry").name .. " member" end)`, tables: `
${IS_CONTROL ? "" : "[players]\nmax_player_count = 10"}
[placements.registry]
type = "prop"
position_m = [1800, 1800]
unique_key = "registry"` });
await cluster.waitForObjects(1);
await sleep(3000); // Shard 0 has counted the online players.
await cluster.stopProcesses(cluster.listReplicaNames(1));
const startTime = performance.now();
const reason = await cluster.startClient("ada", { loginTimeoutMs: 35_000 }).ready.then(() => "ok", (error) => error.reason);
console.log(`${reason} after ${Math.round(performance.now() - startTime)} ms`);
expectEqual("whether the login has ended with the client's timeout of 35 s", reason === "login_timeout", false);
