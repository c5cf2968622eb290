// A follower whose link is slower than the log falls over 12 s behind, and its /readyz still succeeds. `status` has no problem
// at first, and later names its healthy disk. --control omits the throttling.
// Takes about 30 s.
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import net from "node:net";
import { Cluster, IS_CONTROL, allocateAddress, callAction, expectEqual, sleep } from "../../harness/index.js";

const CHUNK_BYTE_COUNT = 1000;
const BYTES_PER_SECOND = 100_000;
let throttledName;

// Throttles the bytes that the replica `throttledName` receives. Returns the proxy's address.
async function startProxy(targetAddress, sourceName, targetName) {
  const [host, port] = targetAddress.split(":");
  const server = net.createServer((incoming) => {
    const outgoing = net.connect(Number(port), host);
    for (const [input, output, receiverName] of [[incoming, outgoing, targetName], [outgoing, incoming, sourceName]]) {
      input.setNoDelay(true).on("error", () => {}).on("close", () => output.destroy()).on("data", async (bytes) => {
        if (receiverName !== throttledName) return output.write(bytes);
        input.pause();
        for (let offset = 0; offset < bytes.length; offset += CHUNK_BYTE_COUNT) {
          const chunk = bytes.subarray(offset, offset + CHUNK_BYTE_COUNT);
          output.write(chunk);
          await sleep((1000 * chunk.length) / BYTES_PER_SECOND);
        }
        input.resume();
      });
    }
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `127.0.0.1:${server.address().port}`;
}

const metricsAddresses = new Map();
const cluster = await Cluster.start({ hasConsole: true, async configureProcesses(cluster) {
  for (const name of cluster.listReplicaNames(0)) {
    metricsAddresses.set(name, allocateAddress());
    cluster.commandLines.get(name).push("--metrics", metricsAddresses.get(name));
    for (const [index, address] of cluster.replicas.entries()) {
      if (name !== `replica-${index}`) cluster.commandLines.get(name).push("--dial-override", address, await startProxy(address, name, `replica-${index}`));
    }
  }
} });
const clients = await cluster.connectClients("ada", "bob", "carl", "dora", "emil", "finn");
const leaderName = await cluster.findLeaderName();
const followerName = cluster.listReplicaNames(0).find((name) => name !== leaderName);
if (!IS_CONTROL) throttledName = followerName;
for (const client of clients) {
  (async () => {
    for (let count = 0; count < 400; ++count) await Promise.all([...[1, 2].map(() => callAction(client, "ping", randomBytes(3500).toString("hex"))), sleep(110)]);
  })();
}
await sleep(10_000);
const earlierLeaderIndex = Number((await cluster.fetchStatus()).applied_index);
await sleep(12_000);
const fetchPath = (path) => fetch(`http://${metricsAddresses.get(followerName)}/${path}`);
const { status } = await fetchPath("readyz");
const followerIndex = Number(/^nimbara_replica_applied_index (\S+)/m.exec(await (await fetchPath("metrics")).text())[1]);
const { problems } = await cluster.requireApi("status");
expectEqual(`/readyz and the problems about a disk, with the follower at index ${followerIndex} and the leader at ${earlierLeaderIndex} 12 s before`,
  [status, problems.filter((problem) => problem.includes("disk"))], [followerIndex < earlierLeaderIndex ? 503 : 200, []]);
