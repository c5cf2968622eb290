// In a hidden tab the TypeScript client does not leave a stalled gateway, so its session expires. Chromium runs
// such a tab's timers once per second, and those with a nesting level from 5 once per minute. Playwright disables
// that, so this script applies the same rule to Node's timers. --control omits it.
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ gatewayCount: 2 });
const client = await cluster.connectClient("ada");
if (!IS_CONTROL) {
  const startTimer = setTimeout;
  let runningLevel = 0;
  globalThis.document = { hidden: true };
  globalThis.setTimeout = (callback, delayMs) => {
    const level = runningLevel + 1;
    return startTimer(() => {
      runningLevel = level;
      callback();
      runningLevel = 0;
    }, Math.max(delayMs, level < 5 ? 1000 : 60_000));
  };
}
await sleep(8000);
await waitUntil("the client has both connections", () => client.activeGateway && client.standbyGateway);
cluster.sendSignal(cluster.getGatewayName(client.activeGateway), "SIGSTOP");
expectEqual("the result of an action", await awaitResultCode(client.actions.call("ping"), 25_000), "ok");
