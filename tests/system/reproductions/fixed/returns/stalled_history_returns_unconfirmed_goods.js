// While the history waits for a stopped district, a confirmed return by `item` in the healthy district also takes the ring that
// the holder put into the bag after the preview. In --control the console has read the stopped district's last record.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, tables: ["bag", "gold", "ring"].map((type) => `[types.${type}]\nkind = "item"`).join("\n"), script: `
nimbara.define_action("store", function(player, type) nimbara.transfer_item(nimbara.find_item(player, type), player, nimbara.find_item(player, "bag")) end)
local function list_types(holder, types)
  for _, item in ipairs(holder.items) do table.insert(types, item.type) list_types(item, types) end
  return types
end
nimbara.define_action("list_types", function(player) return list_types(player, {}) end)` });
const [victim, holder, payer] = await cluster.connectClients("victim", "holder", "payer");
const item = `id:${await callAction(holder, "mint", { type: "bag" })}`;
for (const type of ["gold", "ring"]) await callAction(holder, "mint", { type });
await callAction(holder, "store", "gold");
await teleportPlayer(payer, 1900, 1900);
await cluster.requireApi("announce", { text: "The console logs in" });
await cluster.waitUntilConsoleShowsShard("payer", 1);

// The pause makes the console miss the last records of shard 1, as its 100 ms poll interval does in a busy city.
if (!IS_CONTROL) cluster.sendSignal("console", "SIGSTOP");
await sleep(500);
await requireOk(payer.actions.remotePay(victim.self.id, 1));
await waitUntil("the payment arrives", () => victim.privateState.balance === 501);
if (IS_CONTROL) await cluster.waitForEntry("victim", ({ name }) => name === "transfer.deliver").then(() => sleep(1000));
await cluster.stopProcesses(cluster.listReplicaNames(1));
cluster.sendSignal("console", "SIGCONT");
await waitUntil("the console shows the payment", async () => (await cluster.callApi("object?object=victim")).body.balance === 501);

const { as_of_sequence, sources: [{ description }] } = await cluster.requireApi(`trace?account=victim&item=${item}`);
expectEqual("the preview", description, "1 x bag (with 1 x gold) from holder");
await callAction(holder, "store", "ring");
await waitUntil("the console shows the ring in the bag", async () => (await cluster.requireApi(`object?object=${item}`)).contents.length === 2);
const { status, body } = await cluster.callApi("return", { account: "victim", item, from: "holder", as_of_sequence, reason: "Theft" });
expectEqual(`whether the victim has the holder's ring after the return (status ${status}, ${body.result}: ${body.detail})`,
  Array.from(await callAction(victim, "list_types")).includes("ring"), false);
