// In the example city, an erased user's character keeps its phone number, and its phone line and texts lead to it.
import { execFileSync } from "node:child_process";
import { Cluster, awaitResultCode, callAction, expectEqual, readExampleCity, requireCommand, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, files: readExampleCity() });
const [ada, bob] = await cluster.connectClients("ada", "bob");
const [from, to] = await Promise.all([ada, bob].map((client) => waitUntil("it has a phone number", () => callAction(client, "phone"))));
const adaId = ada.self.id;
await callAction(ada, "text", { to, text: "hello" });
await waitUntil("the text has arrived", async () => (await callAction(bob, "inbox")).length > 0);
await cluster.waitForHistory(bob);
await cluster.requireApi("erase", { account: "ada" });
await waitUntil("the erasure is complete", async () => (await cluster.requireApi("log")).operations.some(({ command }) => command === "erased"));

const file = `${cluster.directory}/city.sqlite`;
await requireCommand("export", cluster.directory, "-o", file);
const countRows = (source) => Number(execFileSync("sqlite3", [file, `SELECT count(*) FROM ${source}`]));
expectEqual("the characters with the number", countRows(`fields_character WHERE phone_number = ${from}`), 0);
expectEqual("the lines of the erased character", countRows(`fields_phone_line WHERE owner = ${adaId}`), 0);
expectEqual("the texts with the number", countRows(`fields_stored_text WHERE "from" = ${from} OR instr(conversation, '${from}')`), 0);
expectEqual("the objects with the number as their key", countRows(`objects WHERE unique_key = 'phone:${from}'`), 0);
expectEqual("the search's results for the number", (await cluster.requireApi(`search?text=${from}`)).objects, []);
expectEqual("the result of a text to the number", await awaitResultCode(bob.actions.call("text", { to: from, text: "hello" })), "refused");
