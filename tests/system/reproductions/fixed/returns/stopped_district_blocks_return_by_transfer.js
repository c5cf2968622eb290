// While district 1 is down, `trace` and `return` of a transfer between two players of district 0 get status 503. Nothing has crossed the border.
// --control leaves district 1 running. With --crossed the receiver is in the stopped district, so both must get 503.
// Variants: --crossed
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, requireOk, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, tables: '[types.ring]\nkind = "item"' });
const [ada, bob] = await cluster.connectClients("ada", "bob");
await requireOk(ada.actions.give(bob.self, await callAction(ada, "mint", { type: "ring" })));
const { sequence: transfer } = await cluster.waitForEntry("bob", ({ action }) => action === "give");
if (hasOption("--crossed")) {
  await teleportPlayer(bob, 1900, 1900);
  await cluster.waitUntilConsoleShowsShard("bob", 1);
  await sleep(1000); // The history reads the release.
}
if (!IS_CONTROL) await cluster.stopProcesses(cluster.listReplicaNames(1));
await sleep(5000);
await cluster.waitForHistory(ada); // The history is not stalled.
const responses = [await cluster.callApi(`trace?account=ada&transfer=${transfer}`), await cluster.callApi("return", { account: "ada", transfer, reason: "Theft" })];
expectEqual("the responses", responses.map(({ status }) => status), hasOption("--crossed") ? [503, 503] : [200, 200]);
