// After `apply` has made a public field server-only, a new login receives its value until the object's node has moved it.
// That takes 0.6 s with 60,000 objects; here the node is stopped. --control keeps it running.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, expectEqual, findObject, makeWorldFile, runCommand, teleportPlayer } from "../../harness/index.js";

const makeTables = (visibility) => `[types.safe]\nkind = "container"\nfields.code = { type = "text", visibility = "${visibility}" }
[placements.vault]\ntype = "safe"\nposition_m = [1030, 500]\nfields.code = "4711"`;
const cluster = await Cluster.start({ shardCount: 2, tables: makeTables("public") });
await cluster.waitForObjects(1);
if (!IS_CONTROL) await cluster.stopProcesses("node-1");
cluster.writeFiles({ "world.toml": makeWorldFile(makeTables("server")) });
const { exitCode, stderr } = await runCommand("apply", cluster.directory, "--timeout", IS_CONTROL ? 30 : 5);
if (exitCode !== 0) {
  assert.match(stderr, /version 2 is saved, but not yet in effect everywhere: .*district 1/);
  cluster.startProcesses("node-1");
  await cluster.applyFiles();
}
const client = await cluster.connectClient("ada");
await teleportPlayer(client, 990, 500);
expectEqual("the set of fields that the client has of the vault", (await findObject(client, "container")).fields, {});
