// 100 players each read one page of 250 kB at the same moment, and again 2 s after each result. The node receives 100 Mbit/s, so one
// such round needs 2 s. The node repeats each unanswered query, and the leader sends the page again for each repetition, ahead of
// players' inputs, so a bystander waits over 5 s. --control has 10 such players.
// Needs an idle machine.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectAtMost, sleep, startThrottlingProxy, teleportPlayer } from "../../harness/index.js";
import { trackInputDelay } from "../../harness/measurements.js";

const cluster = await Cluster.start({
  tables: `[types.post]\nkind = "record"\nfields.text = { type = "text" }\nfields.number = { type = "integer" }
indexes.by_number = { fields = ["number"] }`,
  script: `
nimbara.define_action("create_posts", function()
  for number = 1, 100 do nimbara.create_object("post", {fields = {number = number, text = string.rep("x", 2500)}}) end
end)
nimbara.define_action("count_posts", function() return #nimbara.query_index("post", "by_number", {limit = 100}) end)`,
  async configureProcesses({ commandLines, replicas }) {
    for (const address of replicas) {
      const proxyAddress = await startThrottlingProxy(`ws://${address}`, 12_500_000);
      commandLines.get("node-0").push("--dial-override", address, proxyAddress.replace("ws://", ""));
    }
  },
});
const [bystander, ...readers] = await cluster.connectClients(...Array.from({ length: IS_CONTROL ? 11 : 101 }, (_, index) => `player${index}`));
await callAction(bystander, "create_posts");
await teleportPlayer(bystander, 900, 900);
const getMaxDelayMs = trackInputDelay(bystander);
const counts = {};
for (const reader of readers) {
  (async () => {
    for (;; await sleep(2000)) {
      const code = await awaitResultCode(reader.actions.call("count_posts"));
      counts[code] = (counts[code] ?? 0) + 1;
    }
  })();
}
await sleep(30_000);
const delayMs = getMaxDelayMs();
console.log({ delayMs, counts });
expectAtMost("the bystander's longest wait in ms", delayMs, 5000);
