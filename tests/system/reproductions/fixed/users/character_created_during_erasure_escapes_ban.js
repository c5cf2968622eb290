// A character that a user creates while its erasure is pending keeps following the erased first character. It vanishes
// from the user's list, returns after the next login, and ignores every later ban of the user.
// In --control the character is created after the erasure.
import { createCharacter, listCharacters } from "@nimbara/client";
import { Cluster, IS_CONTROL, expectEqual, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: "[players]\nmax_character_count = 2" });
const options = { gateways: cluster.gateways, token: cluster.makeToken("ada") };
const listCommands = async () => (await cluster.requireApi("log")).operations.map(({ command }) => command);
await (await cluster.connectClient("ada")).logout();

await cluster.stopProcesses("node-0");
const erasure = cluster.callApi("erase", { account: "ada" });
await waitUntil("the erasure is saved", async () => (await listCommands()).includes("erase"));
let second = IS_CONTROL ? undefined : await createCharacter(options, "Second");
cluster.startProcesses("node-0");
await erasure;
await waitUntil("the erasure is complete", async () => (await listCommands()).includes("erased"));
console.log("characters after the erasure:", (await listCharacters(options)).characters.length);

await (await cluster.connectClient("ada")).logout();
second ??= await createCharacter(options, "Second");
const secondClient = cluster.startClient("ada", { character: second.id });
await secondClient.ready;
await secondClient.logout();
await cluster.requireApi("ban", { account: "ada", reason: "cheating" });
await sleep(2000);
const loginOutcome = await cluster.startClient("ada", { character: second.id }).ready.then(() => "logged in", (error) => error.reason);
expectEqual("the login of the banned user's second character", loginOutcome, "banned");
