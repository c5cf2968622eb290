// The local `nimbara staff` fails after the console's certificate file is renewed. With --wildcard, the login link of
// a console that listens on 0.0.0.0 has that host. --control omits the renewal.
// Variants: --wildcard
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, hasOption, runCommand, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start();
const [chainFile, keyFile] = ["chain", "key"].map((name) => `${cluster.directory}/${name}.pem`);
const createCertificate = () => execFileSync("openssl", ["req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=localhost",
  "-keyout", keyFile, "-out", chainFile], { stdio: "ignore" });
createCertificate();
const address = hasOption("--wildcard") ? "0.0.0.0:0" : "127.0.0.1:0";
cluster.commandLines.set("console", ["console", cluster.directory, "--listen", address, "--tls-certificate", chainFile, "--tls-key", keyFile]);
cluster.startProcesses("console");
await waitUntil("the console listens", () => fs.existsSync(`${cluster.directory}/console/local.json`));
if (hasOption("--wildcard")) {
  const { stderr } = await runCommand("staff", "add", "sam", cluster.directory, "--role", "administrator");
  expectEqual("the host of the login link", stderr.match(/https:\/\/(.*):\d+/)[1], "CONSOLE_HOST");
} else {
  if (!IS_CONTROL) createCertificate();
  const { exitCode, stderr } = await runCommand("staff", "log", cluster.directory);
  expectEqual(`the exit code of staff log (${stderr.trim()})`, exitCode, 0);
}
