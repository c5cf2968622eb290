// A user creates a second character without playing it, and is then banned. The export shows that character as not banned.
// --control logs in with it once before the ban.
import { execFileSync } from "node:child_process";
import { createCharacter } from "@nimbara/client";
import { Cluster, IS_CONTROL, expectEqual, requireCommand, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: "[players]\nmax_character_count = 2" });
await (await cluster.connectClient("ada")).logout();
const { id } = await createCharacter({ gateways: cluster.gateways, token: cluster.makeToken("ada") }, "Second");
if (IS_CONTROL) await cluster.startClient("ada", { character: id }).ready;
await cluster.requireApi("ban", { account: "ada", reason: "cheating" });
await sleep(2000); // The first character would send the ban to the second in this time.
const exportFile = `${cluster.directory}/export.sqlite`;
await requireCommand("export", cluster.directory, "-o", exportFile);
const rows = JSON.parse(execFileSync("sqlite3", ["-json", exportFile, "SELECT ban_reason FROM characters WHERE account = 'ada' ORDER BY number"]));
expectEqual("the list of the characters' ban reasons", rows.map((row) => row.ban_reason), ["cheating", "cheating"]);
