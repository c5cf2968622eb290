// For 10 minutes after a leader with throttled links was replaced, a second one is not. --control throttles only one.
import { once } from "node:events";
import net from "node:net";
import { Cluster, IS_CONTROL, allocateAddress, awaitResultCode, expectEqual, sleep } from "../../harness/index.js";

const BYTES_PER_SECOND = 200_000;
const CHUNK_BYTE_COUNT = 4096;
let throttledName;

async function forwardBytes(source, destination, senderName) {
  source.on("error", () => {}).on("close", () => destination.destroy());
  for await (const bytes of source) {
    if (senderName !== throttledName) destination.write(bytes);
    else for (let offset = 0; offset < bytes.length; offset += CHUNK_BYTE_COUNT) {
      const chunk = bytes.subarray(offset, offset + CHUNK_BYTE_COUNT);
      destination.write(chunk);
      await sleep((1000 * chunk.length) / BYTES_PER_SECOND);
    }
  }
}

async function addReplicaProxies({ replicas, commandLines }) {
  const parseAddress = (address) => ({ host: address.split(":")[0], port: Number(address.split(":")[1]), noDelay: true });
  for (const dialler of [0, 1, 2]) for (const target of [0, 1, 2].filter((index) => index !== dialler)) {
    const proxyAddress = allocateAddress();
    await once(net.createServer({ noDelay: true }, (accepted) => {
      const dialled = net.connect(parseAddress(replicas[target]));
      Promise.allSettled([forwardBytes(accepted, dialled, `replica-${dialler}`), forwardBytes(dialled, accepted, `replica-${target}`)]);
    }).listen(parseAddress(proxyAddress)), "listening");
    commandLines.get(`replica-${dialler}`).push("--dial-override", replicas[target], proxyAddress);
  }
}

// Each `write` saves 420 kB.
const cluster = await Cluster.start({
  tables: '[types.document]\nkind = "account"\n[types.document.fields]\ntext = { type = "text" }',
  script: `nimbara.define_action("write", function()
    for _ = 1, 60 do nimbara.create_object("document").fields.text = string.rep("x", 7000) end
  end)`,
  configureProcesses: addReplicaProxies,
});
const client = await cluster.connectClient("ada");
await cluster.waitForVoters(0, 3);
// A stall of the proxy causes an election, so the trigger is repeated. 40 writes take 84 s on a throttled link.
for (let round = 0; round < (IS_CONTROL ? 1 : 4); ++round) {
  await cluster.waitForVoters(0, 3);
  await sleep(3000);
  throttledName = await cluster.findLeaderName();
  const codes = await Promise.all(Array.from({ length: 40 }, () => awaitResultCode(client.actions.call("write"), 20_000)));
  expectEqual(`in round ${round}, the result of the last write after 20 s`, codes.at(-1), "ok");
  throttledName = undefined;
}
