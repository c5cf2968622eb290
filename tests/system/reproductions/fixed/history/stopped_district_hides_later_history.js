// While the history waits for stopped district 1, `history` and `scene` lack the later entries and movement of district 0. They must have
// them as provisional ones, and after the district's return each entry once, in causal order. In --control the console has read the
// stopped district's last record.
import fs from "node:fs";
import { stopShardAfterUnreadPayment } from "../../harness/district_faults.js";
import { expectEqual, pollCondition, requireOk, waitUntil } from "../../harness/index.js";

const { cluster, ada } = await stopShardAfterUnreadPayment();
const bob = await cluster.connectClient("bob");
await requireOk(bob.actions.chat("during the outage"));
ada.move({ x: 0, y: 1 });
const isChat = ({ name }) => name === "chat";
const listEntries = ({ entries = [], provisional_entries = [] }) => [...entries, ...provisional_entries];
const listChats = (body) => listEntries(body).filter(isChat).map(({ actor }) => actor.key);
const readHistory = async (account) => (await cluster.callApi(`history?object=${account}`)).body;
const readScene = async () => (await cluster.callApi("scene?start=2m&seconds=600&x=50&y=50&radius=500")).body;
await pollCondition(async () => listChats(await readHistory("bob")).length > 0, 20_000);
expectEqual("the chat in the history of a user who registered during the outage", listChats(await readHistory("bob")), ["account:bob"]);
expectEqual("the chat in the scene", listChats(await readScene()), ["account:bob"]);
const hasWalk = async () => (await readScene()).tracks.some(({ object, samples }) => object.key === "account:ada" && samples.at(-1)[2] > 52);
expectEqual("whether the scene has ada's walk", await pollCondition(hasWalk, 20_000), true);

cluster.startProcesses(cluster.listReplicaNames(1));
await waitUntil("the provisional database is deleted", () => !fs.existsSync(`${cluster.directory}/history/provisional`));
const history = await readHistory("bob");
expectEqual("the chat after the outage", [listChats(history), history.provisional_entries], [["account:bob"], undefined]);
const { entries } = await cluster.requireApi("events?names=transfer.send,transfer.deliver,chat");
expectEqual("the order of the entries", entries.map(({ name }) => name), ["transfer.send", "transfer.deliver", "chat"]);
