// Staff preview a bag by `item`. The holder adds a ring during a gap in the history, and the confirmation of that preview takes
// the ring too. --control keeps the entries in the log.
import { randomBytes } from "node:crypto";
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.bag]\nkind = "item"\n[types.ring]\nkind = "item"', script: `
nimbara.define_action("add_ring", function(player) nimbara.mint_item(player.items[1], "ring") end)
nimbara.define_action("count_rings", function(player) return player.items[1] and #player.items[1].items or 0 end)`,
configureProcesses(cluster) {
  const options = ["--checkpoint-interval", 16_384, "--segment-size", 8192, "--retained-log-size", 16_384, "--reader-log-size", 200_000];
  for (const name of IS_CONTROL ? [] : cluster.listReplicaNames(0)) cluster.commandLines.get(name).push(...options);
} });
const [victim, holder] = await cluster.connectClients("victim", "holder");
const item = `id:${await callAction(holder, "mint", { type: "bag" })}`;
await cluster.waitForHistory(holder);
const { as_of_sequence, sources: [{ description }] } = await cluster.requireApi(`trace?account=victim&item=${item}`);
expectEqual("the preview", description, "1 x bag from holder");
await cluster.restartConsole(async () => {
  await callAction(holder, "add_ring");
  for (let count = 0; count < 60; ++count) await callAction(holder, "ping", randomBytes(4000).toString("hex"));
  await cluster.stopProcesses(cluster.listReplicaNames(0), "SIGTERM"); // A replica also keeps recent entries in memory.
  cluster.startProcesses(cluster.listReplicaNames(0));
});
await cluster.waitForHistory(holder);
const { status, body } = await cluster.callApi("return", { account: "victim", item, from: "holder", as_of_sequence, reason: "Theft" });
expectEqual(`the victim's rings after the return (status ${status}, ${body.result}: ${body.detail})`, await callAction(victim, "count_rings"), 0);
