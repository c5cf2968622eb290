// An inspection of a deleted container gets no answer while a district 500 m away is paused. --control omits the pause.
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject, pollCondition, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, tables: '[placements.crate]\ntype = "container"\nposition_m = [502, 500]',
  script: 'nimbara.define_action("delete", function(_, _, target) nimbara.delete_object(target) end)' });
const client = await cluster.connectClient("inspector");
await teleportPlayer(client, 500, 500);
const { id } = await findObject(client, "container");
await sleep(1000);
if (!IS_CONTROL) cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
await sleep(2000);
await callAction(client, "delete", null, id);
let answerCount = 0;
client.on("inspection", (inspection) => (console.log(inspection), ++answerCount));
client.inspect(id);
expectEqual("whether the inspection is answered within 25 s", await pollCondition(() => answerCount > 0, 25_000), true);
