// District 1 stops while an erasure rewrites the history's database; a stalled read of the copy stands for a large history. Afterwards the
// history of a player in district 0 has the entries since the rewrite as provisional ones, but none of those during it. --control stops
// the district before the console has read the payment too, but without an erasure.
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { hasStalledCall, prepareReadStalls, startStall } from "../../harness/disk_faults.js";
import { Cluster, IS_CONTROL, expectEqual, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true,
  configureProcesses: (city) => prepareReadStalls(city, ["console"], "history/history.sqlite-copy") });
const [ada, payer] = await cluster.connectClients("ada", "payer", "erased");
await teleportPlayer(payer, 1900, 1900);
if (IS_CONTROL) {
  cluster.sendSignal("console", "SIGSTOP");
} else {
  startStall(cluster, "console");
  cluster.callApi("erase", { account: "erased" }).catch(() => {});
  await waitUntil("the rewrite has begun", () => hasStalledCall(cluster, "console"));
}
await sleep(2000);
// The paused reader buffers the start of these records, which stand for a busy district.
for (let round = 0; round < 40; ++round, await sleep(400))
  await Promise.all(Array.from({ length: 40 }, () => payer.actions.call("ping", randomBytes(4000).toString("hex"))));
await sleep(2000); // The rate limit admits the payment.
await requireOk(payer.actions.remotePay(ada.self.id, 1));
await waitUntil("the payment arrives", () => ada.privateState.balance === 501);
await cluster.stopProcesses(cluster.listReplicaNames(1));
cluster.sendSignal("console", "SIGCONT");
await requireOk(ada.actions.chat("first"));
await sleep(4000);
fs.rmSync(`${cluster.directory}/console.stall`, { force: true });
await sleep(4000);
await requireOk(ada.actions.chat("second"));
const listTexts = async () => {
  const { entries, provisional_entries = [] } = await cluster.requireApi("history?object=ada");
  return [...entries, ...provisional_entries].filter(({ name }) => name === "chat").map(({ payload }) => payload.text);
};
await waitUntil("the history has the second chat", async () => (await listTexts()).includes("second"));
expectEqual("the chat in ada's history", await listTexts(), ["first", "second"]);
