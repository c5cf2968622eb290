// A forced recovery loses two edits of the world. A running gateway keeps the later one, and ignores the next apply,
// whose version is lower: it admits users although that apply requires the allowlist.
// --control keeps the leader's disk, so the recovery loses no record.
import { Cluster, IS_CONTROL, expectEqual, makeWorldFile, sleep } from "../../harness/index.js";
import { forceRecovery } from "../../harness/recovery.js";

const cluster = await Cluster.start();
const applySettings = (settings) => cluster.applyFiles({ "world.toml": `${settings}\n${makeWorldFile()}` });
await forceRecovery(cluster, 0, IS_CONTROL, async () => {
  for (const name of ["First edit", "Second edit"]) await applySettings(`name = "${name}"`);
});
await applySettings('name = "Closed city"\nis_allowlist_required = true');
await sleep(2000);
const client = cluster.startClient("stranger");
const outcome = await client.ready.then(() => `logged in to "${client.world.name}"`, ({ reason }) => reason);
expectEqual("the login of a user who is not on the allowlist", outcome, "not_allowlisted");
