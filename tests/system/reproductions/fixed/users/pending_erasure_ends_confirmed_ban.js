// An erasure without --ends-ban waits for a district's node. Staff ban the user meanwhile, with the result OK. The erasure then
// removes the user's row with the ban, and the account logs in. --control bans before the erasure, which is then refused.
import { Cluster, IS_CONTROL, expectEqual, runCommand, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true });
const tryLogin = () => cluster.startClient("ada").ready.then(() => "logged in", ({ reason }) => reason);
const listOperations = async () => (await cluster.requireApi("log")).operations;
const banUser = () => cluster.callApi("ban", { account: "ada", reason: "Cheating" });
const client = await cluster.connectClient("ada");
await teleportPlayer(client, 1900, 1900);
await cluster.waitUntilConsoleShowsShard("ada", 1);
await client.logout();

if (IS_CONTROL) await banUser();
await cluster.stopProcesses("node-1");
const erasure = runCommand("staff", "erase", "ada", cluster.directory);
if (!IS_CONTROL) {
  await waitUntil("the erasure has started", async () => (await listOperations()).some(({ command }) => command === "erase_object"));
  await banUser();
}
cluster.startProcesses("node-1");
await erasure;
await cluster.waitForOperations();
await sleep(2000);
const isBanConfirmed = (await listOperations()).some(({ command, result }) => command === "ban" && result === "OK");
expectEqual("the login after a ban with the result OK", isBanConfirmed ? await tryLogin() : "banned", "banned");
