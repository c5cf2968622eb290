// If the console can't verify the gateway's certificate, a `staff` command says only that the console is not logged in.
import { writeCertificate } from "../../harness/certificates.js";
import { Cluster, expectEqual, runCommand } from "../../harness/index.js";

const cluster = await Cluster.start({
  hasConsole: true,
  configureProcesses(cluster) {
    const address = cluster.gateways[0].replace("ws:", "wss:");
    writeCertificate(cluster, "gateway", "untrusted");
    cluster.commandLines.set("gateway-0", ["gateway", "--listen", address, ...cluster.getAccessOptions(0, "gateway")]);
    cluster.commandLines.get("console").push("--gateways", address);
  },
});
const { stderr } = await runCommand("staff", "announce", "Hello", cluster.directory);
expectEqual(`whether "${stderr}" names the cause`, /not logged in at wss:.*TLS handshake: .*certificate/.test(stderr), true);
