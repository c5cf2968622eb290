// A running city can't stop trusting its replicas' certificate. The script follows "Replacing the authority" of
// docs/operations/deployment.md while a player acts.
import fs from "node:fs";
import tls from "node:tls";
import { Cluster, awaitResultCode, expectEqual, requireCommand, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ gatewayCount: 2 });
const ada = await cluster.connectClient("ada");
const directory = `${cluster.directory}/credentials`;
const readFile = (path) => fs.readFileSync(`${directory}/${path}`, "utf8");
const roles = ["replica", "simulation", "gateway", "administrator"];
const leakedIdentity = { cert: readFile("replica/certificate.crt"), key: readFile("replica/private.key") };

// In TLS 1.3 a server refuses a client's certificate with an alert after the handshake.
const isLeakedIdentityRefused = (address) => new Promise((resolve) => {
  const [host, port] = address.split(":");
  const socket = tls.connect({ host, port: Number(port), rejectUnauthorized: false, ...leakedIdentity });
  socket.on("error", () => {}).on("close", () => resolve(true)).setTimeout(1000, () => resolve(false)).resume();
});
async function restartProcesses(names) {
  for (const name of names) {
    await cluster.stopProcesses(name, name.startsWith("replica") ? "SIGTERM" : "SIGKILL");
    cluster.startProcesses(name);
    expectEqual(`the result after the restart of ${name}`, await awaitResultCode(ada.actions.call("ping"), 20_000), "ok");
    await cluster.waitForVoters(0, 3);
  }
}
const replicaNames = cluster.listReplicaNames(0);
const otherNames = ["node-0", "gateway-0", "gateway-1"];
async function restartNodeWithToken(tokenName) {
  const token = await requireCommand("join-token", tokenName, cluster.directory);
  cluster.commandLines.set("node-0", ["simulate", "--name", "node-0", "--join", token.match(/\S{200,}/)[0]]);
  await restartProcesses(otherNames);
}
expectEqual("whether the certificate is refused at first", await isLeakedIdentityRefused(cluster.replicas[0]), false);

const nextDirectory = `${cluster.directory}/next`;
await requireCommand("init", nextDirectory);
const oldAuthority = readFile("authority/certificate.crt");
const newAuthority = fs.readFileSync(`${nextDirectory}/credentials/authority/certificate.crt`, "utf8");
fs.appendFileSync(`${directory}/replica/authority.crt`, newAuthority);
await restartProcesses(replicaNames);

const trustFiles = ["authority/certificate.crt", ...roles.map((role) => `${role}/authority.crt`)];
for (const file of trustFiles) fs.appendFileSync(`${nextDirectory}/credentials/${file}`, oldAuthority);
for (const role of ["gateway", "administrator"]) fs.copyFileSync(`${directory}/${role}/token_secret`, `${nextDirectory}/credentials/${role}/token_secret`);
fs.renameSync(directory, `${cluster.directory}/former-credentials`);
fs.renameSync(`${nextDirectory}/credentials`, directory);
await restartNodeWithToken("pool-2");
await restartProcesses(replicaNames);

for (const file of trustFiles) fs.writeFileSync(`${directory}/${file}`, newAuthority);
await restartProcesses(replicaNames);
await restartNodeWithToken("pool-3");
await waitUntil("the player is logged in", () => ada.isLoggedIn);
expectEqual("whether each replica refuses the former certificate", await Promise.all(cluster.replicas.map(isLeakedIdentityRefused)), [true, true, true]);
