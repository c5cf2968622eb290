// The node receives 100 Mbit/s. One query of an index returns an empty page, and then 300 players each read a page of 250 kB from it.
// The node expects replies as small as the last one, so it sends 256 queries at once. Their 64 MB precede the inputs, and a
// bystander waits over 5 s. --control omits the empty page, and the limit of 4 MiB then holds.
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
const [bystander, ...readers] = await cluster.connectClients(...Array.from({ length: 301 }, (_, index) => `player${index}`));
if (!IS_CONTROL) await callAction(bystander, "count_posts");
await callAction(bystander, "create_posts");
await teleportPlayer(bystander, 900, 900);
await sleep(2000);
const getMaxDelayMs = trackInputDelay(bystander);
await Promise.all(readers.map((reader) => awaitResultCode(reader.actions.call("count_posts"))));
const delayMs = getMaxDelayMs();
console.log({ delayMs });
expectAtMost("the bystander's longest wait in ms", delayMs, 5000);
