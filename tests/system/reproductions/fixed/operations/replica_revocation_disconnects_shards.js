// The manual says that the replicas' certificate can't be revoked. `revoke NAME --force`, which the error of plain
// `revoke` suggests, accepts it. The shards then refuse each other for good, and a player who crosses a border is in
// no shard. --control revokes an unused name.
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, runCommand, sleep } from "../../harness/index.js";
import { readCredentialName } from "../../harness/credential_names.js";

const cluster = await Cluster.start({ shardCount: 2 });
const ada = await cluster.connectClient("ada");
const name = IS_CONTROL ? "unused" : readCredentialName(cluster, "replica");
console.log(await runCommand("revoke", name, cluster.directory));
console.log(await runCommand("revoke", name, cluster.directory, "--force"));
await sleep(1000);
ada.actions.call("travel", { x: 1500, y: 500 }).catch(() => {});
await sleep(1000);
expectEqual("the result of an action after a teleport into district 1", await awaitResultCode(ada.actions.call("ping"), 15_000), "ok");
