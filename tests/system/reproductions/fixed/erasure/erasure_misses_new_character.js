// A user creates a second character, and staff erase the user right after that is confirmed. The console's copy of the city
// lacks the character, so the erasure reports OK and leaves it with its name and the account's name.
// --control waits until the console lists the character.
import { createCharacter } from "@nimbara/client";
import { execFileSync } from "node:child_process";
import { Cluster, IS_CONTROL, expectEqual, requireCommand, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: "[players]\nmax_character_count = 2" });
const accounts = ["ada0", "ada1", "ada2", "ada3", "ada4"];
for (const account of accounts) {
  await (await cluster.connectClient(account)).logout();
  await createCharacter({ gateways: cluster.gateways, token: cluster.makeToken(account) }, "Ada Quill");
  if (IS_CONTROL) await waitUntil("the console lists both", async () => (await cluster.requireApi(`characters?account=${account}`)).characters.length === 2);
  const { status, body } = await cluster.callApi("erase", { account });
  console.log(status, body.arguments);
  if (status !== 200) throw new Error(`erase has status ${status}`);
}
await sleep(3000);
await requireCommand("export", cluster.directory, "-o", `${cluster.directory}/export.sqlite`);
const rows = execFileSync("sqlite3", [`${cluster.directory}/export.sqlite`, "SELECT account, name FROM characters JOIN objects USING (id) WHERE account LIKE 'ada%'"], { encoding: "utf8" });
expectEqual("the list of the erased users' characters with a name", rows.split("\n").filter(Boolean), []);
