// A user who was admitted from the queue, and has logged out, presents the same queue proof again and overtakes the
// logins that have arrived since. In --control the second login presents no proof.
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { FromGatewaySchema, ToGatewaySchema } from "@nimbara/client/protocol";
import WebSocket from "ws";
import { Cluster, IS_CONTROL, expectEqual, waitUntil } from "../../harness/index.js";

let savedProof;
class ProofReusingSocket extends WebSocket {
  constructor(...values) {
    super(...values);
    this.on("message", (bytes) => (savedProof ??= fromBinary(FromGatewaySchema, new Uint8Array(bytes)).type.value?.queue?.proof));
  }

  send(bytes) {
    const message = fromBinary(ToGatewaySchema, bytes);
    if (message.type.case === "hello" && !IS_CONTROL) message.type.value.queueProof ??= savedProof;
    super.send(toBinary(ToGatewaySchema, message));
  }
}

const cluster = await Cluster.start({ tables: "[players]\nmax_player_count = 1" });
async function joinQueue(account, options) {
  let position;
  const client = cluster.startClient(account, { ...options, onQueue: (status) => (position = status.position) });
  await waitUntil(`${account} has a position`, () => position > 0);
  return { client, position };
}

const ada = await cluster.connectClient("ada");
const { client: eve } = await joinQueue("eve", { WebSocket: ProofReusingSocket });
await ada.logout();
await eve.ready;
const { client: bob } = await joinQueue("bob");
await joinQueue("cyd");
await eve.logout();
await bob.ready;
const { position } = await joinQueue("eve", { WebSocket: ProofReusingSocket });
expectEqual("the position of the login that has arrived after cyd's", position, 2);
