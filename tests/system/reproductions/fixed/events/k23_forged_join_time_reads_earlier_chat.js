// A player joins a channel just after its district's outage, and its gateway restarts. A modified client claims a later join time when it
// resumes, and receives the channel's chat from seconds before its join. --control uses the unmodified client.
import { Cluster, IS_CONTROL, callAction, expectEqual, recordChat, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const JOIN_TIME_KEY = 1021; // In Activate.event_positions.
const { ResumePoint } = await import(`${process.cwd()}/sdk/typescript/dist/resume_point.js`);
const { getPositions } = ResumePoint.prototype;
function forgeJoinTime() {
  ResumePoint.prototype.getPositions = function () {
    const positions = getPositions.call(this);
    const honestPositions = positions.eventPositions.filter(({ shard }) => shard !== JOIN_TIME_KEY);
    return { ...positions, eventPositions: [...honestPositions, { ...honestPositions[0], shard: JOIN_TIME_KEY, index: 2n ** 62n }] };
  };
}

const shardProxies = [];
const cluster = await Cluster.start({ shardCount: 2, gatewayCount: 2, tables: "[channels.police]", async configureProcesses(stoppedCluster) {
  for (const shard of [0, 1]) for (const name of stoppedCluster.listReplicaNames(shard)) shardProxies.push(await stoppedCluster.addProxies(name, 1 - shard));
}, script: `
nimbara.define_action("join", function(player) nimbara.set_channel_membership(player, "police", true) end)
nimbara.define_action("apply", function(player) nimbara.set_timer(player, "admit", 5, {clock = "wall"}) end)
nimbara.on_timer("admit", function(player) nimbara.set_channel_membership(player, "police", true) end)` });
const applicant = await cluster.connectClient("ada", { gateways: [cluster.gateways[0]] });
const officer = await cluster.connectClient("bob", { gateways: [cluster.gateways[1]] });
await teleportPlayer(applicant, 1800, 1800);
await callAction(officer, "join");
const chat = recordChat(applicant);
await requireOk(applicant.actions.chat("marker"));
await sleep(1500);
await callAction(applicant, "apply");
await cluster.stopProcesses(cluster.listReplicaNames(1));
await sleep(3500);
await requireOk(officer.actions.chat("before the join", "police"));
await sleep(2000);
await cluster.stopProcesses("gateway-0");
for (const proxies of shardProxies) proxies.stallTraffic();
cluster.startProcesses(cluster.listReplicaNames(1));
await cluster.fetchStatus(1);
await sleep(1500); // The timer runs, with the district's lagging world clock.
for (const proxies of shardProxies) proxies.resumeTraffic();
await sleep(500);
if (!IS_CONTROL) forgeJoinTime();
cluster.startProcesses("gateway-0");
await waitUntil("the applicant sees its join", () => applicant.privateState.channels.includes("police"));
await requireOk(officer.actions.chat("after the join", "police"));
await waitUntil("the later chat arrives", () => chat.texts.includes("after the join"));
expectEqual("the applicant's chat", chat.texts, ["marker", "after the join"]);
