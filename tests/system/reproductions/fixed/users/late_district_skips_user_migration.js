// At the upgrade from 0.5.0, district 1 starts 10 s after shard 0. The background migration gave up on its users after 5 s, so in a
// later outage of that district they could not play their characters in district 0. --control starts all processes at once.
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, pollCondition, requireCommand, sleep } from "../../harness/index.js";
import { dumpShards } from "../../harness/ledger.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true });
const lateNames = IS_CONTROL ? [] : cluster.listReplicaNames(1);
await cluster.stopAllProcesses();
fs.rmSync(cluster.directory, { recursive: true });
await requireCommand("restore", "tests/system/compatibility/fixtures/users-without-rows.backup", cluster.directory, "--replicas", cluster.replicas,
  "--gateways", cluster.gateways, "--without-erasures");
cluster.startProcesses([...cluster.commandLines.keys()].filter((name) => !lateNames.includes(name)));
await sleep(10_000);
cluster.startProcesses(lateNames);
await cluster.waitForVoters(1, 3);
await cluster.waitForConsole();

const [{ id }] = (await cluster.requireApi("characters?account=traveller")).characters;
const hasRow = async () => (await dumpShards(cluster.directory, 1))[0].some(({ record }) => record?.change_user?.user === String(id));
expectEqual("whether the traveller gets a row", await pollCondition(hasRow, 30_000), true);
