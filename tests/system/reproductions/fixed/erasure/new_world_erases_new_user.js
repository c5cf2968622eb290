// After the manual's steps to start over (remove data/ and archive/), erasures.txt stays. The new world allocates the same
// ids, so the console erases a user of the new world as soon as it registers. --control omits the former world's erasure.
import fs from "node:fs";
import { Client } from "@nimbara/client";
import { IS_CONTROL, expectEqual, requireCommand, runCommand, sleep, waitUntil } from "../../harness/index.js";
import { initializeCity } from "../../harness/launcher.js";

const city = await initializeCity();
const connectClient = async () => Client.connect({ gateways: city.gateways, token: await city.createToken("ada") });
const runStaffCommand = (...commandLine) => requireCommand("staff", ...commandLine, city.directory);
await city.startCity();
await (await connectClient()).logout();
await waitUntil("the console knows ada", async () => (await runCommand("staff", "object", "ada", city.directory)).exitCode === 0);
if (!IS_CONTROL) console.log(await runStaffCommand("erase", "ada"));
await city.stopProcesses("up", "SIGTERM");

for (const name of ["data", "archive", "up.log"]) fs.rmSync(`${city.directory}/${name}`, { recursive: true, force: true });
await city.startCity();
const client = await connectClient();
await sleep(5000); // The console would erase the character in this time.
const result = await client.actions.chat("hello").then(({ code }) => code, (error) => `session ended: ${error.reason}`);
const laterClient = await connectClient();
console.log(await runStaffCommand("log"));
await city.stopProcesses("up", "SIGTERM");
expectEqual("the new world's user", { result, hasSameCharacter: laterClient.self.id === client.self.id }, { result: "ok", hasSameCharacter: true });
