// With a token_secret that is not UTF-8, `join-token --gateway` succeeds, but the gateway refuses its token as malformed.
// --control uses ASCII bytes.
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, requireCommand } from "../../harness/index.js";

const cluster = await Cluster.start();
const secret = Buffer.alloc(32, IS_CONTROL ? 0x61 : 0xe1);
cluster.writeFiles({ "credentials/gateway/token_secret": secret, "credentials/administrator/token_secret": secret });
const joinToken = await requireCommand("join-token", "edge", cluster.directory, "--gateway");
await cluster.stopProcesses("gateway-0");
cluster.commandLines.set("gateway-0", ["gateway", "--listen", cluster.gateways[0], "--threads", 1, "--join", joinToken]);
cluster.startProcesses("gateway-0");
const client = cluster.startClient("ada", { token: await requireCommand("token", "--account", "ada", cluster.directory) });
const loginCode = await awaitResultCode(client.ready.then(() => client.actions.call("ping")), 10_000);
expectEqual("the gateway's fatal error", cluster.isRunning("gateway-0") ? null : cluster.readLog("gateway-0").trim().split("\n").at(-1), null);
expectEqual("the result of the login", loginCode, "ok");
