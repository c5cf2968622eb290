// After a gateway switch, a spectating service gets a first frame of its own spawn point, so its target leaves the view.
// --control leaves the target at that spawn point.
import { Cluster, IS_CONTROL, expectEqual, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, gatewayCount: 3, tables: '[placements.bench]\ntype = "prop"\nposition_m = [55, 50]' });
const target = await cluster.connectClient("ada", { gateways: cluster.gateways.slice(2) });
await teleportPlayer(target, IS_CONTROL ? 60 : 1800, 50);
const service = await cluster.connectClient("tool", { claims: { service: true }, gateways: cluster.gateways.slice(0, 2) });
const command = { staffName: "sam", reason: "report", type: { case: "spectate", value: {} } };
await requireOk(service.sendAction({ target: target.self.id, type: { case: "staff", value: command } }));
await waitUntil("the service sees its target and has a standby", () => service.objects.has(target.self.id) && service.standbyGateway);
await sleep(500);

const viewChanges = [];
for (const name of ["remove", "add"]) service.on(name, (object) => viewChanges.push(`${name} ${object.kind}`));
let hasSwitched = false;
service.on("connection", ({ type }) => (hasSwitched ||= type === "switched"));
await cluster.stopProcesses(cluster.getGatewayName(service.activeGateway), "SIGTERM");
await waitUntil("the service sees its target on the other gateway", () => hasSwitched && service.objects.has(target.self.id));
expectEqual("the list of view changes in a motionless world", viewChanges, []);
