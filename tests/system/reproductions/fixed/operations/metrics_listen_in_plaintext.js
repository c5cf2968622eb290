// A gateway without --allow-plaintext served its metrics beyond loopback, without TLS, although the promises refuse plaintext there.
// In --control the players' address is beyond loopback too.
import { Cluster, IS_CONTROL, allocateAddress, expectEqual, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start();
const address = `ws://${allocateAddress()}`;
cluster.commandLines.set("public", ["gateway", "--listen", IS_CONTROL ? "ws://0.0.0.0:0" : address, "--metrics", "0.0.0.0:0", ...cluster.getAccessOptions(0, "gateway")]);
cluster.startProcesses("public");
const client = cluster.startClient("ada", { gateways: [address] });
await waitUntil("the gateway has refused an address, or serves a client", () => cluster.readLog("public").includes("unencrypted") || client.isLoggedIn);
expectEqual("whether the gateway runs with that metrics address", client.isLoggedIn, false);
