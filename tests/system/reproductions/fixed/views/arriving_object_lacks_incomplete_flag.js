// The links between two districts are cut, and a confirmed teleport sends a crate from the distant one to 7 m from a player. Its view
// lacks the crate for the whole cut, and no frame has is_view_incomplete. --control omits the cut.
// With --stopped the source then stops, so that no process can read its outbox.
// Variants: --stopped
import { IS_CONTROL, callAction, expectEqual, pollCondition, teleportPlayer } from "../../harness/index.js";
import { cutLinks, getProcessIndex, isReplica, restoreLinks, startProxiedCluster } from "../../harness/latency.js";

const { cluster, links } = await startProxiedCluster({ shardCount: 2, gatewayCount: 2, sideM: 4000, tables: '[types.crate]\nkind = "prop"', script: `
nimbara.define_action("create_crate", function(player) return nimbara.create_object("crate", { position = player }) end)
nimbara.define_action("send_crate", function(_, crate) nimbara.teleport(crate, { x = 55, y = 55 }) end)` });
const viewer = await cluster.connectClient("viewer", { gateways: [cluster.gateways[0]] });
const sender = await cluster.connectClient("sender", { gateways: [cluster.gateways[1]] });
await teleportPlayer(sender, 3800, 3800);
const crate = await callAction(sender, "create_crate");
const getShard = (name) => Math.floor(getProcessIndex(name) / 3);
if (!IS_CONTROL) cutLinks(links.filter(({ source, target }) => isReplica(source) && getShard(source) !== getShard(target)));
await callAction(sender, "send_crate", crate);
const stoppedNames = process.argv.includes("--stopped") ? cluster.listReplicaNames(1) : [];
await cluster.stopProcesses(stoppedNames);
// A leader change raises the flag for a moment, so one frame with neither shows the bug.
const isHonest = () => viewer.objects.has(crate) || viewer.isViewIncomplete;
await pollCondition(() => viewer.objects.has(crate), 5000);
expectEqual("whether the view lacks both the crate and the flag after 5 s", await pollCondition(() => !isHonest(), 3000), false);
restoreLinks(links);
cluster.startProcesses(stoppedNames);
expectEqual("whether the view has the crate and no flag after the fault", await pollCondition(() => viewer.objects.has(crate) && !viewer.isViewIncomplete, 30_000), true);
