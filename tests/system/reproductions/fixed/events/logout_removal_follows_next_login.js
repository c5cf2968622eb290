// before_login adds a player to a channel, and on_logout removes it. With two districts the removal now waits for a barrier, and
// runs after the next session's before_login, so the player is online without its channel. --control has one district.
import { IS_CONTROL, expectEqual, waitUntil } from "../../harness/index.js";
import { getProcessIndex, isReplica, startProxiedCluster } from "../../harness/latency.js";

const { cluster, setRoundTrips } = await startProxiedCluster({ shardCount: IS_CONTROL ? 1 : 2, tables: "[channels.staff]", script: `
nimbara.before_login(function(player, claims) nimbara.set_channel_membership(player, "staff", claims.role == "staff") end)
nimbara.on_logout(function(player)
  nimbara.set_channel_membership(player, "staff", false)
  nimbara.mint_money(player, 1)
end)` });
const getShard = (name) => Math.floor(getProcessIndex(name) / 3);
setRoundTrips((source, target) => (isReplica(source) && getShard(source) !== getShard(target) ? 400 : 0));
const logIn = () => cluster.connectClient("ada", { claims: { role: "staff" } });
await (await logIn()).logout();
const client = await logIn();
await waitUntil("on_logout has run", () => client.privateState.balance === 501);
expectEqual("the channels of the second session", client.privateState.channels, ["staff"]);
