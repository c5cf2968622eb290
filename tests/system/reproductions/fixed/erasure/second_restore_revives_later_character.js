// A first restore goes back to before a user's second character, and the user is erased there. A second restore, to a
// later time, has that character again, with its name and the account's. --control creates it before the first time.
import fs from "node:fs";
import { createCharacter, listCharacters } from "@nimbara/client";
import { Cluster, IS_CONTROL, expectEqual, waitUntil } from "../../harness/index.js";
import { awaitPresentBackup, restoreCluster, startContinuousBackup, waitForFullFile } from "../../harness/backup.js";

const cluster = await Cluster.start({ hasConsole: true, tables: "[players]\nmax_character_count = 2" });
const getOptions = () => ({ gateways: cluster.gateways, token: cluster.makeToken("ada") });
const backupDirectory = startContinuousBackup(cluster);
await waitForFullFile(cluster);
await createCharacter(getOptions(), "Ada Quill");
if (IS_CONTROL) await createCharacter(getOptions(), "Ada Lovelace");
const firstTime = await awaitPresentBackup(backupDirectory);
if (!IS_CONTROL) await createCharacter(getOptions(), "Ada Lovelace");
const secondTime = await awaitPresentBackup(backupDirectory);

await restoreCluster(cluster, backupDirectory, "--at", firstTime);
await cluster.requireApi("characters?account=ada");
await cluster.callApi("erase", { account: "ada" });
await waitUntil("the erasure is complete", async () => (await cluster.requireApi("log?command=erased")).operations.length > 0);
const erasureFile = `${backupDirectory}/newest-erasures.txt`;
fs.copyFileSync(`${cluster.directory}/erasures.txt`, erasureFile);

await restoreCluster(cluster, backupDirectory, "--at", secondTime, "--erasures", erasureFile);
const { characters } = await listCharacters(getOptions());
expectEqual("the characters of the erased account", characters.map(({ name }) => name), []);
