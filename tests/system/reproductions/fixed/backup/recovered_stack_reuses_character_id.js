// Two disks of shard 0 are lost with these records: Ada gives Bob 4 of her 10 apples, two users register, and they and Ada travel to
// district 1. `restore --from-replicas` makes a stack of the 4 apples for a recovery account, with the id of a new user's character.
// `export` fails, and once that user travels to district 0, shard 0 rejects the import for good.
// By default the repair runs without a forced recovery. With --returned-disk it follows one, and also reads a copy of a lost disk
// that precedes the gift. In --control the two users register before the lost records.
// Variants: --returned-disk
import fs from "node:fs";
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, hasOption, requireOk, runCommand, sleep, teleportPlayer } from "../../harness/index.js";
import { forceRecovery, restoreInPlace } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, tables: '[types.apple]\nkind = "item"\nmax_stack_size = 100' });
const [ada, bob] = await cluster.connectClients("ada", "bob");
const stackId = await callAction(ada, "mint", { type: "apple", quantity: 10 });
const registerUsers = () => cluster.connectClients("carl", "dora");
let newClients = IS_CONTROL ? await registerUsers() : undefined;
async function writeLostRecords() {
  await requireOk(ada.actions.remoteGive(bob.self.id, stackId, 4));
  newClients ??= await registerUsers();
  for (const client of [ada, ...newClients]) await teleportPlayer(client, 1900, 50);
}
if (hasOption("--returned-disk")) {
  await forceRecovery(cluster, 0, false, async () => {
    await callAction(bob, "ping");
    const leaderName = await cluster.findLeaderName(0);
    const followerName = cluster.listReplicaNames(0).find((name) => name !== leaderName && cluster.isRunning(name));
    cluster.sendSignal(followerName, "SIGSTOP");
    fs.cpSync(`${cluster.directory}/data/${followerName}`, `${cluster.directory}/data/returned`, { recursive: true });
    cluster.sendSignal(followerName, "SIGCONT");
    await writeLostRecords();
  });
} else {
  await cluster.waitForVoters(0, 3);
  await sleep(1500);
  const leaderName = await cluster.findLeaderName(0);
  const survivorName = cluster.listReplicaNames(0).find((name) => name !== leaderName);
  const lostNames = cluster.listReplicaNames(0).filter((name) => name !== survivorName);
  await cluster.stopProcesses(survivorName);
  await writeLostRecords();
  await sleep(1500);
  await cluster.stopProcesses(lostNames);
  cluster.eraseDisks(lostNames);
}
for (const client of [ada, bob, ...newClients]) client.abortSession();
console.log(await restoreInPlace(cluster));
const [carl, dora, bystander] = await cluster.connectClients("carl", "dora", "ada");
await sleep(3000);
const { stderr: exportError } = await runCommand("export", cluster.directory, "-o", `${cluster.directory}/export.sqlite`);
const travelWest = (client) => awaitResultCode(client.actions.call("travel", { x: 50, y: 50 }).then(() => client.actions.call("ping")), 20_000);
const results = [...await Promise.all([carl, dora].map(travelWest)), await travelWest(bystander)];
console.log((await runCommand("status", cluster.directory)).stdout);
expectEqual("the error of `export`, and the results of the travels of Carl, Dora and Ada to district 0", [exportError, ...results], ["", "ok", "ok", "ok"]);
