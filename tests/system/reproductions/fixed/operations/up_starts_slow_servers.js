// `up` does not finish starting if its servers are as slow as in a sanitized build. Here they run for 20 ms of each 200.
import { expectEqual, pollCondition, sleep } from "../../harness/index.js";
import { initializeCity } from "../../harness/launcher.js";

const city = await initializeCity([], { shardCount: 2 });
let isStarting = true;
async function throttleServers() {
  for (; isStarting; await sleep(20)) {
    const ids = ["log", "simulate", "gateway", "console"].flatMap((role) => city.listProcesses(role));
    for (const id of ids) process.kill(id, "SIGSTOP");
    await sleep(180);
    for (const id of ids) process.kill(id, "SIGCONT");
  }
}
city.startProcesses("up");
const throttling = throttleServers();
const hasStarted = await pollCondition(() => city.output.includes("Press Ctrl-C"), 180_000);
isStarting = false;
await throttling;
expectEqual(`whether up has started (${city.output})`, hasStarted, true);
