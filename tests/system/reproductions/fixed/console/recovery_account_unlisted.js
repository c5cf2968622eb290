// A recovery account that a handler reads from another district vanishes from `status`.
// --control reads it from its own district.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, script: `
nimbara.define_action("send_undeliverable_money", function(player)
  local sender, target = nimbara.create_object("account"), nimbara.create_object("account")
  nimbara.transfer_money(player, sender, 300)
  nimbara.send_message(sender, target, "payment", {money = 300})
  nimbara.delete_object(sender)
  nimbara.delete_object(target)
end)
nimbara.define_action("get_kind", function(_, object) return object.kind end)` });
const listAccountIds = async () => (await Promise.all([0, 1].map((shard) => cluster.fetchStatus(shard)))).flatMap((status) => status.recovery_accounts).map(({ id }) => id);
const player = await cluster.connectClient("ada");
await callAction(player, "send_undeliverable_money");
const id = await waitUntil("status lists a recovery account", async () => (await listAccountIds())[0]);
if (!IS_CONTROL) await teleportPlayer(player, 1700, 50);
await callAction(player, "get_kind", BigInt(id));
await sleep(5000);
expectEqual("the list of recovery accounts", await listAccountIds(), [id]);
