// Staff freeze Bob with a reason that has Ada's account, and announce it. Her erasure keeps the name in the staff log and the history.
import fs from "node:fs";
import { Cluster, expectEqual, requireCommand } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const [, bob] = await cluster.connectClients("ada.quill", "bob");
const freezeBob = () => cluster.callApi("freeze", { account: "bob", enabled: false, reason: "robbed ada.quill, not ada.quills" }, { "Idempotency-Key": "1" });
expectEqual("the status of the command", (await freezeBob()).status, 200);
await cluster.requireApi("announce", { text: "“Ada.Quill” has won" });
await cluster.waitForHistory(bob);
await requireCommand("staff", "erase", "ada.quill", cluster.directory);

const listTexts = (value) => [...new Set(JSON.stringify(value).match(/[^"]*(robbed|has won)[^"]*/g))].sort();
const expectedTexts = ["robbed [erased], not ada.quills", "“[erased]” has won"];
const readHistory = async () => listTexts(await cluster.requireApi("events?after=0&names=*"));
expectEqual("the texts of the staff log", listTexts(await cluster.requireApi("log")), expectedTexts);
expectEqual("the texts of the history", await readHistory(), expectedTexts);
expectEqual("the status of the repeated command", (await freezeBob()).status, 200);
for (const file of ["console/console.sqlite", "history/history.sqlite"])
  expectEqual(`the names in ${file}`, fs.readFileSync(`${cluster.directory}/${file}`, "latin1").match(/ada\.quill(?!s)/gi), null);
await cluster.restartConsole(() => fs.rmSync(`${cluster.directory}/history`, { recursive: true }));
await cluster.waitForHistory(bob);
expectEqual("the texts of the rebuilt history", await readHistory(), expectedTexts);
