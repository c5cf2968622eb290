// An integration repeats an applied order with its key and equal arguments, after the order's user was erased. It gets
// status 422, which the manual defines as "no effect", instead of the first operation. --control erases another user.
import { Cluster, IS_CONTROL, PAYMENT_SCRIPT, expectEqual, requireCommand } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, script: PAYMENT_SCRIPT });
await cluster.connectClients("ada", "bob");
const sendOrder = () => cluster.callApi("invoke", { action: "pay", account: "ada" }, { "Idempotency-Key": "order-1041" });
const first = await sendOrder();
if (first.status !== 200) throw new Error(`the first order has status ${first.status}`);
await requireCommand("staff", "erase", IS_CONTROL ? "bob" : "ada", cluster.directory);
const { status, body } = await sendOrder();
expectEqual("the answer to the repeated order", { status, id: body.id, error: body.error }, { status: 200, id: first.body.id, error: undefined });
