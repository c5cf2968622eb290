// An `invoke` names its player in an argument of the form {"object": ID}. After that user's erasure, the staff log still
// has the order's arguments and result. --control names the player as the target.
import { Cluster, IS_CONTROL, expectEqual, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({
  hasConsole: true,
  script: `nimbara.define_action("deliver_order", function(_, order, target)
    nimbara.mint_money(target or order.buyer, 100)
    return "receipt sent to " .. order.email
  end, { is_privileged = true, allows_remote_target = true })`,
});
const id = String((await cluster.connectClient("ada")).self.id);
const order = { email: "ada@example.org", buyer: { object: id } };
await cluster.requireApi("invoke", { action: "deliver_order", arguments: order, ...(IS_CONTROL && { target: `id:${id}` }) });

await cluster.callApi("erase", { account: "ada" });
await waitUntil("the erasure is complete", async () => (await cluster.requireApi("log?command=erased")).operations.length > 0);
const { operations } = await cluster.requireApi("log?command=invoke");
expectEqual("the operations with the user's address", operations.map((operation) => JSON.stringify(operation)).filter((text) => text.includes(order.email)), []);
