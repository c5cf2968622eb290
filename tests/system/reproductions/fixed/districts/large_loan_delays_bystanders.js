// On servers that run for a fifth of the time, one read of a distant group with 180,000 items made another player of
// the reader's district wait over 5 s. In --control the reader is in the group's district, and needs no loan.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";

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
for (let rootCount = 0; rootCount < 45; ++rootCount) {
  const root = await callAction(builder, "create_root", vehicle ? { parent: vehicle } : {});
  vehicle ??= root;
  await Promise.all(Array.from({ length: 16 }, () => callAction(builder, "add_books", root)));
}

const serverNames = [...cluster.commandLines.keys()].filter((name) => /^(replica|node)/.test(name));
async function throttleServers() {
  for (;; await sleep(20)) {
    cluster.sendSignal(serverNames, "SIGSTOP");
    await sleep(80);
    cluster.sendSignal(serverNames, "SIGCONT");
  }
}

async function pingAsBystander() {
  for (const endTime = performance.now() + 30_000; performance.now() < endTime; await sleep(100)) {
    expectEqual("the bystander's result within 5 s", await awaitResultCode(bystander.actions.call("ping"), 5000), "ok");
  }
}

async function readBalances() {
  for (;; await sleep(500)) {
    expectEqual("the result of the read", await awaitResultCode(reader.actions.call("read_balance", vehicle), 25_000), IS_CONTROL ? "ok" : "limit_exceeded");
  }
}

await Promise.race([throttleServers(), readBalances(), pingAsBystander()]);
