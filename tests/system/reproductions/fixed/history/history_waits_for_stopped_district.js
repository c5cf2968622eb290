// If shard 1 stops before the console has read its payment to district 0, the history of district 0 stops too.
// In --control the console has read the payment.
import { stopShardAfterUnreadPayment } from "../../harness/district_faults.js";
import { expectEqual, pollCondition, requireCommand, requireOk } from "../../harness/index.js";

const { cluster, ada } = await stopShardAfterUnreadPayment();
await requireOk(ada.actions.chat("during the outage"));
const hasChat = async () => (await requireCommand("history", "ada", cluster.directory)).includes("during the outage");
expectEqual("whether the history has the chat of district 0", await pollCondition(hasChat, 8000), true);
