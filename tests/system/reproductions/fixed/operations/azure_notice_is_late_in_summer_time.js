// The mktime of jq 1.6, which Debian 12 has, is an hour late while the machine's time zone has daylight saving
// time. The reclaim hook then takes an Azure Reboot, Redeploy, Terminate or Freeze in 10 s for one in 3,610 s, and drains
// nothing before it starts. The metadata service is a mock on loopback.
// --control omits the time zone: the machine has UTC.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import http from "node:http";
import { IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";

const hasSummerTime = (zone) => /CEST|AEDT/.test(execFileSync("date", ["+%Z"], { env: { ...process.env, TZ: zone } }));
const timeZone = IS_CONTROL ? "UTC" : ["Europe/Berlin", "Australia/Sydney"].find(hasSummerTime);
assert.ok(timeZone, "the package tzdata is missing");

const startTime = Date.now() + 10_000;
const event = { EventId: "1", EventStatus: "Scheduled", EventType: "Redeploy", ResourceType: "VirtualMachine", Resources: ["node-0"],
  NotBefore: new Date(startTime).toUTCString(), EventSource: "Platform", DurationInSeconds: -1 };
let pollCount = 0;
const server = http.createServer(({ url }, response) => {
  if (!url.startsWith("/metadata/scheduledevents")) return response.end("node-0");
  ++pollCount;
  response.end(JSON.stringify({ DocumentIncarnation: 1, Events: [event] }));
});
await once(server.listen(0, "127.0.0.1"), "listening");
const hook = spawn("bash", ["packaging/reclaim_hook.sh", "azure", "true"],
  { stdio: "inherit", env: { ...process.env, TZ: timeZone, NIMBARA_METADATA_URL: `http://127.0.0.1:${server.address().port}` } });
process.on("exit", () => hook.kill("SIGKILL"));
while (hook.exitCode === null && Date.now() < startTime) await sleep(100);
assert.ok(pollCount > 0);
expectEqual(`whether the hook ran its command before the event's time, in ${timeZone}`, hook.exitCode === 0, true);
