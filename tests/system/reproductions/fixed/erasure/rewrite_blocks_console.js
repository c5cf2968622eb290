// While an erasure rewrote the history's database, the console answered no query and finished no command. A stalled read of the
// database's copy stands for a large history. --control has no stall.
import { hasStalledCall, prepareReadStalls, startStall } from "../../harness/disk_faults.js";
import { Cluster, IS_CONTROL, expectEqual, pollCondition, sleep, waitUntil } from "../../harness/index.js";
import fs from "node:fs";

const cluster = await Cluster.start({ hasConsole: true,
  configureProcesses: (city) => prepareReadStalls(city, ["console"], "history/history.sqlite-copy") });
await cluster.connectClient("ada");
if (!IS_CONTROL) startStall(cluster, "console");
const erasure = cluster.callApi("erase", { account: "ada" });
if (!IS_CONTROL) await waitUntil("the rewrite has begun", () => hasStalledCall(cluster, "console"));
await sleep(4000); // The state from before the rewrite is outdated by then.

await cluster.startClient("mallory").ready;
const isListed = await pollCondition(async () => JSON.stringify((await cluster.callApi("players")).body).includes("mallory"), 20_000);
expectEqual("whether the console lists a player who has logged in during the rewrite", isListed, true);
await cluster.callApi("ban", { account: "mallory", reason: "cheating" });
const listResults = async (command) => (await cluster.requireApi(`log?command=${command}`)).operations.map(({ result }) => result);
expectEqual("whether a ban finishes during the rewrite", await pollCondition(async () => (await listResults("ban")).includes("OK"), 20_000), true);

fs.rmSync(`${cluster.directory}/console.stall`, { force: true });
await erasure;
await waitUntil("the erasure is complete", async () => (await listResults("erased")).length > 0);
await cluster.waitForEntry("mallory", ({ name }) => name === "login");
