// SIGHUP kills `up` and all its children instead of reloading the certificates of the gateways and the console.
// --control restarts `up` instead.
import { fetchCertificate, writeCertificate } from "../../harness/certificates.js";
import { IS_CONTROL, allocateAddress, expectEqual, pollCondition, runCommand } from "../../harness/index.js";
import { initializeCity } from "../../harness/launcher.js";

const gatewayAddresses = [allocateAddress(), allocateAddress()];
const launcher = await initializeCity(["--gateways", gatewayAddresses.map((address) => `wss://${address}`)]);
const writeCertificates = (commonName) => ["gateway", "administrator"].forEach((role) => writeCertificate(launcher, role, commonName));
writeCertificates("initial");
await launcher.startCity();
const consoleAddress = launcher.readLog("up").match(/Console: https:\/\/(.*)\//)[1];

writeCertificates("renewed");
if (IS_CONTROL) {
  await launcher.stopProcesses("up", "SIGTERM");
  launcher.startProcesses("up");
} else {
  launcher.sendSignal("up", "SIGHUP");
  expectEqual("whether up survives SIGHUP", await launcher.waitForOutput("SIGHUP"), true);
}
for (const address of [...gatewayAddresses, consoleAddress]) {
  const isRenewed = async () => (await fetchCertificate(address).catch(() => ({}))).commonName === "renewed";
  expectEqual(`whether ${address} serves the renewed certificate`, await pollCondition(isRenewed, 60_000), true);
}
const canReadStaffLog = async () => (await runCommand("staff", "log", launcher.directory)).exitCode === 0;
expectEqual("whether `staff` trusts the renewed certificate", await pollCondition(canReadStaffLog, 60_000), true);
expectEqual("whether a process was restarted", launcher.readLog("up").includes("restarting it"), false);
