// After a rotation of token_secret, a gateway starts with a join token from a copy of the cluster directory. It accepts the former
// secret, and rejects new tokens. With --credentials it uses the copy's directory. --control makes the copy after the rotation.
// Variants: --credentials
import fs from "node:fs";
import { Cluster, IS_CONTROL, allocateAddress, expectEqual, hasOption, requireCommand, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const copyDirectory = `${cluster.directory}/copy`;
function copyCredentials() {
  for (const name of ["credentials", "cluster.toml"]) fs.cpSync(`${cluster.directory}/${name}`, `${copyDirectory}/${name}`, { recursive: true });
}
const formerToken = cluster.makeToken("ada");
copyCredentials();
for (const role of ["gateway", "administrator"]) cluster.writeFiles({ [`credentials/${role}/token_secret`]: "5a".repeat(32) });
if (IS_CONTROL) copyCredentials();
const token = cluster.makeToken("ada");
await waitUntil("the first gateway has the new secret", () => cluster.startClient("bob").ready.then(() => true, () => false));
await sleep(2500); // The console announces its secret once per second.

const access = hasOption("--credentials")
  ? ["--credentials", `${copyDirectory}/credentials/gateway`, "--replicas", cluster.replicas.join(",")]
  : ["--join", await requireCommand("join-token", "edge", copyDirectory, "--gateway")];
const address = `ws://${allocateAddress()}`;
cluster.commandLines.set("edge", ["gateway", "--listen", address, ...access]);
cluster.startProcesses("edge");
const client = cluster.startClient("ada", { gateways: [address], token: IS_CONTROL ? token : formerToken });
await waitUntil("the gateway has refused its secret, or serves a client", () => cluster.readLog("edge").includes("token_secret differs") || client.isLoggedIn);
expectEqual("whether the gateway accepts a token of its secret", client.isLoggedIn, IS_CONTROL);
