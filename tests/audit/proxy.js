// A loopback TCP proxy from one process to one replica. A blocked direction delivers nothing, not
// even a reset, until it is unblocked, as a partition does under TCP retransmission.
import { once } from "node:events";
import net from "node:net";
import { sleep } from "./support.js";

export class Proxy {
  delayMs = 0; // Added in each direction.
  // As in a path MTU black hole, a longer chunk and all that follows it in its direction never arrive.
  maxChunkByteCount = Infinity;
  #server = net.createServer({ noDelay: true }, (socket) => this.#accept(socket));
  #sockets = new Set();
  #heldDeliveries = new Map(); // By blocked direction.

  // `source` and `target` are servers of the cluster.
  constructor(source, target) {
    this.source = source;
    this.target = target;
  }

  async listen(address = "127.0.0.1:0") {
    const [host, port] = address.split(":");
    await once(this.#server.listen(Number(port), host), "listening");
    this.address = `${host}:${this.#server.address().port}`;
  }

  // Blocks what `sender`, the source or the target, sends.
  blockSender(sender) {
    if (!this.#heldDeliveries.has(sender)) this.#heldDeliveries.set(sender, []);
  }

  unblockAll() {
    const deliveries = [...this.#heldDeliveries.values()].flat();
    this.#heldDeliveries.clear();
    for (const deliver of deliveries) deliver();
  }

  resetConnections() {
    for (const socket of this.#sockets) if (!socket.connecting) socket.resetAndDestroy();
  }

  close() {
    this.#server.close();
    for (const socket of this.#sockets) socket.destroy();
  }

  #accept(incoming) {
    const [host, port] = this.target.address.split(":");
    const outgoing = net.connect({ host, port: Number(port), noDelay: true });
    this.#forward(this.source, incoming, outgoing);
    this.#forward(this.target, outgoing, incoming);
  }

  #forward(sender, input, output) {
    const deliverUnlessBlocked = (deliver) => {
      if (this.#heldDeliveries.has(sender)) this.#heldDeliveries.get(sender).push(deliver);
      else deliver();
    };
    let lastDelivery; // Defined while a delayed delivery is pending, which later ones must follow.
    const submit = (deliver) => {
      if (this.delayMs === 0 && !lastDelivery) {
        deliverUnlessBlocked(deliver);
        return;
      }
      const delivery = Promise.all([lastDelivery, sleep(this.delayMs)]).then(() => {
        if (lastDelivery === delivery) lastDelivery = undefined;
        deliverUnlessBlocked(deliver);
      });
      lastDelivery = delivery;
    };
    this.#sockets.add(input);
    let isStalled = false;
    input.on("data", (bytes) => {
      isStalled ||= bytes.length > this.maxChunkByteCount;
      if (!isStalled) submit(() => output.writable && output.write(bytes));
    });
    input.on("error", () => {}); // "close" follows.
    input.on("close", () => {
      this.#sockets.delete(input);
      if (!isStalled) submit(() => output.destroySoon());
    });
  }
}
