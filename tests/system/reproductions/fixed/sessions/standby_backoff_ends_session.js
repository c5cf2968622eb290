// A standby gateway is down for a minute and returns. 3 s later the active gateway is cut off from the log.
// The client's next standby dial is up to 60 s away, so its action gets no result and its session expires.
// --pause stops the active gateway instead. --control has a short outage.
// Variants: --pause
import { RedialSchedule } from "../../../../../sdk/typescript/dist/redial_schedule.js";
import { Cluster, IS_CONTROL, awaitResultCode, expectAtMost, expectEqual, hasOption, sleep, waitUntil } from "../../harness/index.js";

const proxies = new Map();
const cluster = await Cluster.start({ gatewayCount: 2, async configureProcesses(city) {
  for (const name of ["gateway-0", "gateway-1"]) proxies.set(name, await city.addProxies(name, 0));
} });
const player = await cluster.connectClient("ada");
const standbyName = cluster.getGatewayName(await waitUntil("the client has a standby", () => player.standbyGateway));
const activeName = cluster.getGatewayName(player.activeGateway);
// Each dial counts as those of a minute.
const { recordDial } = RedialSchedule.prototype;
RedialSchedule.prototype.recordDial = function (now) {
  for (let count = 0; count < (IS_CONTROL ? 1 : 10); ++count) recordDial.call(this, now);
};
await cluster.stopProcesses(standbyName);
await sleep(1000);
cluster.startProcesses(standbyName);
await cluster.connectClient("probe", { gateways: cluster.gateways.filter((address) => address !== player.activeGateway) });
await sleep(4000);

if (hasOption("--pause")) cluster.sendSignal(activeName, "SIGSTOP");
else proxies.get(activeName).stallTraffic();
const startTime = performance.now();
const code = await awaitResultCode(player.actions.call("ping"), 90_000);
const waitMs = Math.round(performance.now() - startTime);
expectEqual(`the action's result after ${waitMs} ms`, code, "ok");
expectAtMost("the action's wait in ms", waitMs, 5000);
