// If one group takes over 3 s to cross the link between two shards, the source's leader takes the link for silent,
// reconnects and sends the group again, without an end. No later group, payment or request passes on that route.
// --control sends a sixteenth of the items over the same link.
import { once } from "node:events";
import net from "node:net";
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, requireOk, teleportPlayer, waitUntil } from "../../harness/index.js";

const BYTES_PER_SECOND = 1_250_000; // 10 Mbit/s; the traveler's 7.5 MB take 6 s.

// Returns the address of a proxy that forwards each connection to `targetAddress` at BYTES_PER_SECOND.
async function startUplinkThrottle(targetAddress) {
  const [host, port] = targetAddress.split(":");
  const server = net.createServer((source) => {
    const target = net.connect(Number(port), host);
    let nextReadTime = performance.now();
    for (const socket of [source, target]) socket.setNoDelay(true).on("error", () => {}); // "close" follows.
    target.on("data", (bytes) => source.write(bytes)).on("close", () => source.destroy());
    source.on("close", () => target.end()).on("data", (bytes) => {
      target.write(bytes);
      nextReadTime = Math.max(nextReadTime, performance.now() - 5) + (1000 * bytes.length) / BYTES_PER_SECOND;
      if (nextReadTime - performance.now() < 1) return;
      source.pause();
      setTimeout(() => source.resume(), nextReadTime - performance.now());
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `127.0.0.1:${server.address().port}`;
}

const cluster = await Cluster.start({
  shardCount: 2,
  tables: '[types.letter]\nkind = "item"\n[types.letter.fields]\ntext = { type = "text" }',
  script: `nimbara.define_action("write_letters", function(player)
  for _ = 1, 256 do nimbara.mint_item(player, "letter", 1, {fields = {text = string.rep("x", 1750)}}) end
end)
nimbara.define_action("pay", function(player, recipient) nimbara.send_message(player, recipient, "payment", {money = 1}) end)`,
  configureProcesses: async (city) => {
    for (const address of city.getShardAddresses(1)) {
      const proxyAddress = await startUplinkThrottle(address);
      for (const name of city.listReplicaNames(0)) city.commandLines.get(name).push("--dial-override", address, proxyAddress);
    }
  },
});
const [traveler, payer, recipient] = await cluster.connectClients("traveler", "payer", "recipient");
await teleportPlayer(recipient, 1800, 1800);
await callAction(recipient, "ping");
for (let index = 0; index < (IS_CONTROL ? 1 : 16); ++index) await callAction(traveler, "write_letters");

teleportPlayer(traveler, 1800, 200).catch(() => {}); // Its result may wait for the import.
await waitUntil("the traveler has left shard 0", async () => Number((await cluster.fetchStatus(0)).object_count) === 1);
await requireOk(payer.actions.call("pay", recipient.self.id));
const hasArrived = await pollCondition(() => recipient.privateState.balance === 501, 40_000);
expectEqual("whether another player's confirmed payment has arrived after 40 s", hasArrived, true);
