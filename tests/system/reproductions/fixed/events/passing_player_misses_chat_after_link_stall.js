// A passenger passes a speaker while its gateway's link to the log is stalled. The chat is lost without the gap flag.
// With --return the passenger leaves the speaker and returns, and gets chat that was 55 m away. --control omits the stall.
// Variants: --return
import { Cluster, IS_CONTROL, expectEqual, findObject, hasOption, recordChat, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const IS_RETURN = hasOption("--return");
let proxies;
const cluster = await Cluster.start({ gatewayCount: 2, tables: '[placements.car]\ntype = "vehicle"\nposition_m = [50, 50]',
  configureProcesses: async (cluster) => (proxies = await cluster.addProxies("gateway-0", 0)) });
const passenger = await cluster.connectClient("passenger", { gateways: [cluster.gateways[0]] });
const [driver, speaker] = await Promise.all(["driver", "speaker"].map((name) => cluster.connectClient(name, { gateways: [cluster.gateways[1]] })));
for (const client of [driver, passenger]) await requireOk(client.actions.mount(await findObject(client, "player_vehicle")));
if (!IS_RETURN) await teleportPlayer(speaker, 105, 50);
await sleep(6000); // The gateway fetches a trail for a session that is newer than this.
const chat = recordChat(passenger);
if (!IS_CONTROL) proxies.stallTraffic();
async function driveTo(x) {
  driver.reportPose({ x, y: 50 });
  await waitUntil(`the driver is at x = ${x}`, () => driver.location.x === x);
}
await driveTo(105);
await requireOk(speaker.actions.chat("hello"));
await sleep(500);
await driveTo(IS_RETURN ? 50 : 160);
proxies.resumeTraffic();
await passenger.confirmMove();
await sleep(3000);
expectEqual("the passenger's chat", chat, { texts: IS_RETURN ? [] : ["hello"], hasEventGap: false });
