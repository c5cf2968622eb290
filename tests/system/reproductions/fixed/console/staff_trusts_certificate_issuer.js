// `nimbara staff` sends its token to any server at the console's address whose certificate has the console's issuer.
// --control omits the issuer from the chain file. With --trusted, the console's certificate has the PEM label TRUSTED
// CERTIFICATE; --trusted-alone also omits the issuer.
// Variants: --trusted --trusted-alone
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import https from "node:https";
import { Cluster, IS_CONTROL, expectEqual, hasOption, requireCommand, runCommand, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start();
const getPath = (name) => `${cluster.directory}/${name}`;
function createCertificate(name, ...options) {
  execFileSync("openssl", ["req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", `/CN=${name}`,
    "-keyout", getPath(`${name}.key`), "-out", getPath(`${name}.pem`), ...options], { stdio: "ignore" });
  return { key: fs.readFileSync(getPath(`${name}.key`)), cert: fs.readFileSync(getPath(`${name}.pem`)) };
}
const issuer = createCertificate("issuer");
const issuerOptions = ["-CA", getPath("issuer.pem"), "-CAkey", getPath("issuer.key")];
createCertificate("console", ...issuerOptions);
if (hasOption("--trusted") || hasOption("--trusted-alone")) {
  cluster.writeFiles({ "console.pem": execFileSync("openssl", ["x509", "-in", getPath("console.pem"), "-trustout"]) });
}
if (!IS_CONTROL && !hasOption("--trusted-alone")) fs.appendFileSync(getPath("console.pem"), issuer.cert);
cluster.commandLines.set("console", ["console", cluster.directory, "--listen", cluster.consoleAddress,
  "--tls-certificate", getPath("console.pem"), "--tls-key", getPath("console.key")]);
cluster.startProcesses("console");
await waitUntil("the console listens", () => fs.existsSync(getPath("console/local.json")));
await requireCommand("staff", "log", cluster.directory);
await cluster.stopProcesses("console");

let requestCount = 0;
const [host, port] = cluster.consoleAddress.split(":");
await once(https.createServer(createCertificate("other", ...issuerOptions), (_, response) => {
  ++requestCount;
  response.end("{}");
}).listen(port, host), "listening");
await runCommand("staff", "log", cluster.directory);
expectEqual("the number of requests to the other server", requestCount, 0);
