// Measurements of a bystander's input delay and of the servers' memory.
import fs from "node:fs";
import { awaitResultCode, sleep } from "./index.js";

// Calls "ping" until the script ends. Returns a function that gets the longest wait since its last call, a pending one included.
export function trackInputDelay(client) {
  let [maxDelayMs, sendTime] = [0, undefined];
  (async () => {
    for (let code = ""; !code.startsWith("ended:"); await sleep(200)) {
      sendTime = performance.now();
      code = await awaitResultCode(client.actions.call("ping"), 600_000);
      maxDelayMs = Math.max(maxDelayMs, performance.now() - sendTime);
      sendTime = undefined;
    }
  })();
  return () => {
    const delayMs = Math.max(maxDelayMs, sendTime === undefined ? 0 : performance.now() - sendTime);
    maxDelayMs = 0;
    return Math.round(delayMs);
  };
}

// `field` is a row of /proc/PID/status, such as VmRSS or VmHWM.
export function readMemoryMib(cluster, name, field = "VmRSS") {
  const status = fs.readFileSync(`/proc/${cluster.getProcessId(name)}/status`, "utf8");
  return Math.round(Number(new RegExp(`${field}:\\s+(\\d+)`).exec(status)[1]) / 1024);
}

export function countLogLines(cluster, pattern) {
  return [...cluster.commandLines.keys()].flatMap((name) => cluster.readLog(name).split("\n")).filter((line) => pattern.test(line)).length;
}
