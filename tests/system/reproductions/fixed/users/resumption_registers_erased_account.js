// A client that resumes its session after an erasure registers the erased account again, even with an expired token.
// The account's name returns to the city and to the history without any login. In --control the client stays connected.
import { Client } from "@nimbara/client";
import { Cluster, IS_CONTROL, ProxyGroup, awaitResultCode, expectEqual, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const proxies = await ProxyGroup.start(cluster.gateways);
const token = cluster.makeToken("ada", { exp: Math.floor(Date.now() / 1000) + 3 });
const ada = new Client({ gateways: proxies.addresses, token });
await ada.ready;
await waitUntil("the console knows ada", async () => (await cluster.callApi("object?object=ada")).status === 200);

if (!IS_CONTROL) proxies.stallTraffic();
await cluster.callApi("erase", { account: "ada" });
await waitUntil("the erasure is complete", async () => (await cluster.requireApi("log")).operations.some(({ command }) => command === "erased"));
await sleep(15_000); // The token expires, and the client gives up its connection.
proxies.resumeTraffic();
console.log("the session:", await awaitResultCode(ada.actions.call("ping"), 15_000));
await sleep(1000);
expectEqual("the status of a request for the erased account", (await cluster.callApi("object?object=ada")).status, 404);
