// A first restore goes back to before a user's registration. The account registers again there, and is erased. A second restore, to a
// later time of the same backup, had the first registration with the account's name, because the line names another id.
// --control registers the user before the first time.
import fs from "node:fs";
import { listCharacters } from "@nimbara/client";
import { awaitPresentBackup, restoreCluster, startContinuousBackup, waitForFullFile } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, expectEqual, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const registerUser = async () => (await cluster.connectClient("ada")).logout();
const backupDirectory = startContinuousBackup(cluster);
await waitForFullFile(cluster);
if (IS_CONTROL) await registerUser();
const firstTime = await awaitPresentBackup(backupDirectory);
await registerUser();
const secondTime = await awaitPresentBackup(backupDirectory);

await restoreCluster(cluster, backupDirectory, "--at", firstTime);
await registerUser();
await cluster.requireApi("erase", { account: "ada" });
await waitUntil("the erasure is complete", async () => (await cluster.requireApi("log?command=erased")).operations.length > 0);
const erasureFile = `${backupDirectory}/newest-erasures.txt`;
fs.copyFileSync(`${cluster.directory}/erasures.txt`, erasureFile);

await restoreCluster(cluster, backupDirectory, "--at", secondTime, "--erasures", erasureFile);
const { characters } = await listCharacters({ gateways: cluster.gateways, token: cluster.makeToken("ada") });
expectEqual("the number of the erased account's characters", characters.length, 0);
