// Four nodes share 12 MB of objects, and two of them receive 800 kB/s from the log. A fast one is killed. The leader gives
// its objects to a slow node, replaces that after 2 s, and gives them to the other slow node, and so on, although the fast
// node is the reason for each replacement. Actions on those objects wait for over 30 s. --control gives both 8 MB/s.
// Needs an idle machine.
// Takes about 45 s.
import { once } from "node:events";
import net from "node:net";
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectAtMost, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { countLogLines } from "../../harness/measurements.js";

const NODE_COUNT = 4;
const SIGN_COUNT = 12_000;
const bytesPerSecondByNode = {};

// Returns the address of a proxy that reads each connection to `address` at the current rate of `nodeName`.
async function startProxy(address, nodeName) {
  const [host, port] = address.split(":");
  const server = net.createServer((downstream) => {
    const upstream = net.connect(Number(port), host);
    let nextReadTime = performance.now();
    for (const socket of [upstream, downstream]) socket.setNoDelay(true).on("error", () => {}); // "close" follows.
    downstream.on("data", (bytes) => upstream.write(bytes)).on("close", () => upstream.destroy());
    upstream.on("close", () => downstream.end()).on("data", (bytes) => {
      downstream.write(bytes);
      nextReadTime = Math.max(nextReadTime, performance.now() - 20) + (1000 * bytes.length) / (bytesPerSecondByNode[nodeName] ?? Infinity);
      if (nextReadTime - performance.now() < 1) return;
      upstream.pause();
      setTimeout(() => upstream.resume(), nextReadTime - performance.now());
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `127.0.0.1:${server.address().port}`;
}

const cluster = await Cluster.start({
  tables: '[types.sign]\nkind = "prop"\nfields.text = { type = "text", visibility = "server" }',
  script: `
nimbara.define_action("create_signs", function()
  for _ = 1, 100 do
    local words = {}
    for index = 1, 60 do words[index] = string.format("%016x", math.random(0, math.maxinteger)) end
    nimbara.create_object("sign", {position = {x = math.random(1999), y = math.random(1999)}, fields = {text = table.concat(words)}})
  end
end)
nimbara.define_action("create_sign", function(player) return nimbara.create_object("sign", {position = player}) end)
nimbara.define_action("write", function(_, sign) sign.fields.text = tostring(math.random()) end)`,
});
const builder = await cluster.connectClient("builder", { claims: { privileged: true } });
for (let index = 0; index < SIGN_COUNT / 100; ++index) await callAction(builder, "create_signs");
const players = await cluster.connectClients(...Array.from({ length: 16 }, (_, index) => `player${index}`));
await Promise.all(players.map((player, index) => teleportPlayer(player, 250 + 500 * (index % 4), 250 + 500 * (index >> 2))));
const signs = await Promise.all(players.map((player) => callAction(player, "create_sign")));
await cluster.stopProcesses("node-0");
for (let index = 0; index < NODE_COUNT; ++index) {
  const proxyAddresses = await Promise.all(cluster.replicas.map((address) => startProxy(address, `node-${index}`)));
  cluster.commandLines.set(`node-${index}`, ["simulate", "--name", `node-${index}`, "--shard", 0, ...cluster.getAccessOptions(0, "simulation"),
    ...cluster.replicas.flatMap((address, replicaIndex) => ["--dial-override", address, proxyAddresses[replicaIndex]])]);
  cluster.startProcesses(`node-${index}`);
}
const fetchNodes = async () => (await cluster.fetchStatus()).nodes.filter((node) => !node.is_closed);
await waitUntil("every node has about a quarter of the objects", async () =>
  (await fetchNodes()).filter((node) => node.object_count > 0.2 * SIGN_COUNT).length === NODE_COUNT);
await sleep(3000);
// The two lightest nodes get the slow links.
const nodes = (await fetchNodes()).toSorted((first, second) => first.object_count - second.object_count);
const nodeNames = nodes.map((node) => node.node_name);
console.log(nodeNames, nodes.map((node) => node.object_count));
await Promise.all(players.map((player, index) => callAction(player, "write", signs[index])));

for (const name of nodeNames.slice(0, 2)) bytesPerSecondByNode[name] = IS_CONTROL ? 8_000_000 : 800_000;
await sleep(1000);
const countTimeouts = () => countLogLines(cluster, /session \d+ timed out/);
const earlierTimeoutCount = countTimeouts();
await cluster.stopProcesses(nodeNames[2]);
const endTime = performance.now() + 30_000;
const codeCounts = {};
const maxWaitsMs = await Promise.all(players.map(async (player, index) => {
  let maxWaitMs = 0;
  for (; performance.now() < endTime; await sleep(200)) {
    const sendTime = performance.now();
    const code = await awaitResultCode(player.actions.call("write", signs[index]));
    codeCounts[code] = (codeCounts[code] ?? 0) + 1;
    maxWaitMs = Math.max(maxWaitMs, Math.round(performance.now() - sendTime));
  }
  return maxWaitMs;
}));
console.log(cluster.readLog(await cluster.findLeaderName()).split("\n").filter((line) => /takeover/.test(line)).slice(-10).join("\n"));
console.log(JSON.stringify({ maxWaitsMs, codeCounts, timeoutCount: countTimeouts() - earlierTimeoutCount }));
// The loop had 28 takeovers or more, and waits of over 30 s.
expectAtMost("the number of takeovers of running nodes", countTimeouts() - earlierTimeoutCount, 10);
expectAtMost("the longest wait for a result in ms", Math.max(...maxWaitsMs), 5000);
