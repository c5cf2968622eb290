// While a district is down, `history` cuts provisional_entries to the latest `limit`, and has_more stays false. The page shows the entries
// before the outage and the latest ones as a complete list, and lacks a payment between them. In --control the history does not wait.
import { stopShardAfterUnreadPayment } from "../../harness/district_faults.js";
import { expectEqual, requireOk, waitUntil } from "../../harness/index.js";

const { cluster, ada } = await stopShardAfterUnreadPayment();
const bob = await cluster.connectClient("bob");
await requireOk(bob.actions.remotePay(ada.self.id, 77));
await waitUntil("the payment arrives", () => ada.privateState.balance === 578);
for (let count = 0; count < 60; ++count) await requireOk(bob.actions.remotePay(ada.self.id, 1));
await requireOk(bob.actions.chat("last"));
const listEntries = ({ entries, provisional_entries = [] }) => [...entries, ...provisional_entries];
await waitUntil("the history has the chat", async () => listEntries(await cluster.requireApi("history?object=bob")).some(({ name }) => name === "chat"));
const page = await cluster.requireApi("history?object=bob&limit=50");
const allEntries = listEntries(await cluster.requireApi("history?object=bob&limit=1000"));
expectEqual(`has_more of a page with ${listEntries(page).length} of ${allEntries.length} entries`, page.has_more, listEntries(page).length < allEntries.length);
