// A staff teleport to the ground fails if a member of the target's group is lower than the target, with the outcome
// OUT_OF_RANGE, which docs/operations/staff.md doesn't list. --control has both members at the same height.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, requireOk } from "../../harness/index.js";

const cluster = await Cluster.start();
const moderator = await cluster.connectClient("alex", { claims: { privileged: true } });
const [carrier, carried] = await cluster.connectClients("ada", "bob");
await callAction(carrier, "travel", { x: 50, y: 50, z: IS_CONTROL ? 0 : 0.2 });
await requireOk(carrier.actions.grapple(carried.self));
const QUANTA_PER_METER = 4096;
const type = { case: "teleport", value: { position: { x: 500 * QUANTA_PER_METER, y: 500 * QUANTA_PER_METER } } };
await requireOk(moderator.sendAction({ target: carrier.self.id, type: { case: "staff", value: { staffName: "alex", reason: "test", type } } }));
expectEqual("whether the target reaches the destination", await pollCondition(() => carrier.location.x === 500, 5000), true);
