// A service spectates a player in a district that its gateway can't reach. The command is saved, but the view stays at the service
// character's own position, the spawn point. It has no is_view_incomplete, and the service gets the chat from there.
// --control omits the cut.
import { Cluster, IS_CONTROL, expectEqual, recordChat, requireOk, sleep, teleportPlayer } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ shardCount: 2, gatewayCount: 2, configureProcesses: async (city) => (proxies = await city.addProxies("gateway-0", 1)) });
const [target, bystander] = await Promise.all(["target", "bystander"].map((account) => cluster.connectClient(account, { gateways: [cluster.gateways[1]] })));
await teleportPlayer(target, 1900, 1900);
const spectator = await cluster.connectClient("tool", { claims: { service: true }, gateways: [cluster.gateways[0]] });
const record = recordChat(spectator);
await sleep(1000);

if (!IS_CONTROL) proxies.stallTraffic();
const command = { staffName: "sam", reason: "A report", type: { case: "spectate", value: {} } };
await requireOk(spectator.sendAction({ target: target.self.id, type: { case: "staff", value: command } }));
await sleep(2000);
await requireOk(bystander.actions.chat("at the spawn point"));
await sleep(3000);
expectEqual("the spectator's state 5 s after its command", {
  hasTargetOrFlag: spectator.objects.has(target.self.id) || spectator.isViewIncomplete,
  texts: record.texts,
}, { hasTargetOrFlag: true, texts: [] });
