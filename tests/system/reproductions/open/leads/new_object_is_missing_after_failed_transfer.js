// After a failed leadership transfer with records in flight, the leader reports a just created object as missing. A player's first action
// puts cash into a new record, and in the second one that record has is_accessible == false, like a deleted object.
// --control has the same slow disk and paused follower, but no transfer.
import { Cluster, callAction, expectEqual, sleep } from "../../harness/index.js";
import { prepareSlowDisks, repeatFailedTransfers } from "../../harness/failed_transfer.js";

const cluster = await Cluster.start({ nodeCount: 2, configureProcesses: (stoppedCluster) => prepareSlowDisks(stoppedCluster), tables: `
[types.character.fields]
deposit = { type = "object" }
[types.deposit]
kind = "record"`, script: `
nimbara.define_action("make_deposit", function(player)
  player.fields.deposit = nimbara.create_object("deposit")
  nimbara.transfer_money(player, player.fields.deposit, 1)
end)
nimbara.define_action("has_deposit", function(player) return player.fields.deposit.is_accessible end)` });
const clients = await cluster.connectClients(...Array.from({ length: 24 }, (_, index) => `player${index}`));
let missingCount = 0;
let isRunning = true;
const loops = clients.map(async (client, index) => {
  for (await sleep(20 * index); isRunning; await sleep(500 * Math.random())) {
    const [, hasDeposit] = await Promise.all([callAction(client, "make_deposit"), callAction(client, "has_deposit")]);
    if (!hasDeposit) ++missingCount;
  }
});
await repeatFailedTransfers(cluster, () => missingCount > 0);
isRunning = false;
await Promise.all(loops);
expectEqual("the number of deposits that were reported as deleted", missingCount, 0);
