// On servers that run for 4 ms of each 144, a script's read of a distant group with 64,000 items, which is within the limit
// of a loan, makes another player of the reader's district wait over 5 s. In --control the reader needs no loan.
// Needs an idle machine.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectAtMost, sleep, teleportPlayer } from "../../harness/index.js";
import { trackInputDelay } from "../../harness/measurements.js";

const cluster = await Cluster.start({ shardCount: 2, tables: '[types.book]\nkind = "item"', script: `
nimbara.define_action("create_root", function(_, values)
  local root = nimbara.create_object(values.parent and "container" or "vehicle", {position = {x = 60, y = 50}})
  if values.parent then nimbara.couple(root, values.parent) end
  return root
end)
nimbara.define_action("add_books", function(_, root) for _ = 1, 250 do nimbara.mint_item(root, "book") end end)
nimbara.define_action("read_balance", function(_, root) return root.balance end)` });
const [builder, reader, bystander] = await cluster.connectClients("builder", "reader", "bystander");
await teleportPlayer(reader, IS_CONTROL ? 55 : 1900, 50);
await teleportPlayer(bystander, 1900, 1900);
let vehicle;
for (let rootCount = 0; rootCount < 16; ++rootCount) {
  const root = await callAction(builder, "create_root", vehicle ? { parent: vehicle } : {});
  vehicle ??= root;
  await Promise.all(Array.from({ length: 16 }, () => callAction(builder, "add_books", root)));
}
const serverNames = [...cluster.commandLines.keys()].filter((name) => /^(replica|node)/.test(name));
(async () => {
  for (;; await sleep(4)) {
    cluster.sendSignal(serverNames, "SIGSTOP");
    await sleep(140);
    cluster.sendSignal(serverNames, "SIGCONT");
  }
})();
(async () => {
  for (;; await sleep(500)) await awaitResultCode(reader.actions.call("read_balance", vehicle));
})();
const getMaxDelayMs = trackInputDelay(bystander);
await sleep(30_000);
const delayMs = getMaxDelayMs();
console.log({ delayMs });
expectAtMost("the bystander's longest wait in ms", delayMs, 5000);
