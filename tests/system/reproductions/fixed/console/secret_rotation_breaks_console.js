// After the documented rotation of token_secret, the running console keeps the former secret. --control restarts it too.
import { Cluster, IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
await cluster.requireApi("announce", { text: "before" });
for (const role of ["gateway", "administrator"]) cluster.writeFiles({ [`credentials/${role}/token_secret`]: "5a".repeat(32) });
const names = IS_CONTROL ? ["gateway-0", "console"] : ["gateway-0"];
await cluster.stopProcesses(names, "SIGTERM");
cluster.startProcesses(names);
await cluster.waitForConsole();
await cluster.connectClient("bob");
await sleep(3000);
expectEqual("the status of a ban", (await cluster.callApi("ban", { account: "bob", reason: "test" })).status, 200);
