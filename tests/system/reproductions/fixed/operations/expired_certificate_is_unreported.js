// A gateway with an expired certificate logs nothing, is ready and has no metric for it, and a reload replaces a valid
// certificate with an expired one. --control checks only a valid certificate's readiness.
// Variants: --console
import { fetchCertificate, writeCertificate } from "../../harness/certificates.js";
import { Cluster, IS_CONTROL, allocateAddress, expectEqual, hasOption, pollCondition, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start();
const [address, metricsAddress] = [allocateAddress(), allocateAddress()];
const role = hasOption("--console") ? "administrator" : "gateway";
const command = hasOption("--console") ? ["console", cluster.directory, "--listen", address]
  : ["gateway", "--listen", `wss://${address}`, ...cluster.getAccessOptions(0, role)];
cluster.commandLines.set("server", [...command, "--metrics", metricsAddress]);
const pollPage = (path, isExpected) =>
  pollCondition(() => fetch(`http://${metricsAddress}/${path}`).then((response) => response.text()).then(isExpected, () => false), 30_000);

async function expectState(expectedName, expectedReadiness) {
  const { commonName, expiryTimeS } = await waitUntil("the server listens", () => fetchCertificate(address).catch(() => false));
  expectEqual("the served certificate", commonName, expectedName);
  expectEqual(`whether /readyz says "${expectedReadiness}"`, await pollPage("readyz", (text) => text.trim() === expectedReadiness), true);
  if (IS_CONTROL) return;
  const hasExpiryTime = (text) => Number(text.match(/^nimbara_certificate_expiry_timestamp_seconds (.*)/m)?.[1]) === expiryTimeS;
  expectEqual("whether the metric has the served certificate's expiry time", await pollPage("metrics", hasExpiryTime), true);
}

async function reloadCertificate(commonName, dayCount, expectedLogText) {
  writeCertificate(cluster, role, commonName, dayCount);
  cluster.sendSignal("server", "SIGHUP");
  expectEqual(`whether the log says "${expectedLogText}"`, await pollCondition(() => cluster.readLog("server").includes(expectedLogText), 30_000), true);
}

writeCertificate(cluster, role, "initial", IS_CONTROL ? 30 : -1);
cluster.startProcesses("server");
await expectState("initial", IS_CONTROL ? "ok" : "the certificate has expired");
if (!IS_CONTROL) {
  expectEqual("whether the log names the expired file", cluster.readLog("server").includes("fullchain.pem expired at"), true);
  await reloadCertificate("renewed", 30, "reloaded the certificate");
  await expectState("renewed", "ok");
  await reloadCertificate("expired", -1, "kept the former certificate");
  await expectState("renewed", "ok");
}
