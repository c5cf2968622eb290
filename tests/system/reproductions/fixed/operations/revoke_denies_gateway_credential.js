// `revoke` says that the cluster directory has not issued credentials/gateway, which `init` issued there and a running
// gateway uses. --control revokes credentials/simulation, which a running node uses.
import { Cluster, IS_CONTROL, expectEqual, runCommand } from "../../harness/index.js";
import { readCredentialName } from "../../harness/credential_names.js";

const cluster = await Cluster.start();
await cluster.connectClient("ada");
const { exitCode, stderr } = await runCommand("revoke", readCredentialName(cluster, IS_CONTROL ? "simulation" : "gateway"), cluster.directory);
expectEqual("the result of revoke", { exitCode, stderr }, { exitCode: 0, stderr: "" });
