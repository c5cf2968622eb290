// `search` for the name of an item type finds nothing, although an online player holds such an item. --control searches
// for a container's type.
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true,
  tables: '[types.rifle]\nkind = "item"\n[types.locker]\nkind = "container"\n[placements.first]\ntype = "locker"\nposition_m = [52, 50]' });
const ada = await cluster.connectClient("ada");
await callAction(ada, "mint", { type: "rifle" });
await cluster.waitForHistory(ada);
const type = IS_CONTROL ? "locker" : "rifle";
expectEqual("the types of the found objects", (await cluster.requireApi(`search?text=${type}`)).objects.map((object) => object.type), [type]);
