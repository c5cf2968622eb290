// Three players grapple each other in a cycle, which follows the member with the lowest id. That player's moves carry the group, but
// its TypeScript client reports no steered members and a speed limit of 0. --control omits the grapple that closes the cycle.
import { Cluster, IS_CONTROL, expectEqual, requireOk, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start();
const [ada, bob, cyd] = (await cluster.connectClients("ada", "bob", "cyd")).sort((first, second) => Number(first.self.id - second.self.id));
await requireOk(ada.actions.grapple(bob.self));
await requireOk(bob.actions.grapple(cyd.self));
if (!IS_CONTROL) await requireOk(cyd.actions.grapple(ada.self));
const startX = cyd.location.x;
ada.move({ x: 2, y: 0 });
await waitUntil("the group follows Ada's move", () => cyd.location.x > startX + 2 && ada.location.x > startX + 2);
const { memberIds, maxSpeed } = ada.steering;
expectEqual("Ada's steering", { memberCount: memberIds.size, maxSpeed }, { memberCount: 3, maxSpeed: 8 });
