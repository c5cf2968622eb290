// An on_login handler adds each player to a channel. With two districts it now waits for a barrier, and the player's first action
// overtakes it: chat to that channel is refused, and the handler's other changes are missing. --control has one district.
import { IS_CONTROL, awaitResultCode, expectEqual } from "../../harness/index.js";
import { getProcessIndex, isReplica, startProxiedCluster } from "../../harness/latency.js";

const { cluster, setRoundTrips } = await startProxiedCluster({ shardCount: IS_CONTROL ? 1 : 2, tables: "[channels.citizens]", script: `
nimbara.on_login(function(player) nimbara.set_channel_membership(player, "citizens", true) end)` });
const getShard = (name) => Math.floor(getProcessIndex(name) / 3);
setRoundTrips((source, target) => (isReplica(source) && getShard(source) !== getShard(target) ? 200 : 0));
const codes = [];
for (let index = 0; index < 10; ++index) {
  const client = await cluster.connectClient(`player${index}`);
  codes.push(await awaitResultCode(client.actions.chat("hello", "citizens")));
}
expectEqual("the refusals of the first chat", codes.filter((code) => code !== "ok"), []);
