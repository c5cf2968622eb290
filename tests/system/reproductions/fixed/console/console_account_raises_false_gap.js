// A staff tool's service account starts with "console:", which the protocol permits. The console takes it for a lost
// database of its own, and refuses the city's first order. --control gives the tool another name.
import { Cluster, IS_CONTROL, PAYMENT_SCRIPT, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, script: PAYMENT_SCRIPT });
await cluster.startClient(IS_CONTROL ? "bridge" : "console:bridge", { claims: { service: true } }).ready;
await cluster.connectClient("ada");

await cluster.callApi("invoke", { action: "pay", account: "ada" }, { "Idempotency-Key": "order-1" });
expectEqual("the gaps in the idempotency keys", (await cluster.requireApi("status")).operation_gaps, []);
