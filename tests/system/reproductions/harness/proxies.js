// Loopback proxies that stall, delay or throttle links.
import { once } from "node:events";
import net from "node:net";
import { Proxy } from "../../../audit/proxy.js";

// One proxy for each target. `addresses` has theirs, with the targets' schemes.
export class ProxyGroup {
  static async start(targetAddresses, listenAddresses = []) {
    const group = new ProxyGroup();
    group.proxies = targetAddresses.map((address) => new Proxy({}, { address: address.replace("ws://", "") }));
    await Promise.all(group.proxies.map((proxy, index) => proxy.listen(listenAddresses[index])));
    group.addresses = group.proxies.map(({ address, target }, index) => targetAddresses[index].replace(target.address, address));
    return group;
  }

  stallDownlink(address) {
    const proxy = this.proxies[this.addresses.indexOf(address)];
    proxy.blockSender(proxy.target);
  }

  stallTraffic() {
    for (const proxy of this.proxies) for (const sender of [proxy.source, proxy.target]) proxy.blockSender(sender);
  }

  resumeTraffic() {
    for (const proxy of this.proxies) proxy.unblockAll();
  }

  // In each direction.
  setDelay(delayMs) {
    for (const proxy of this.proxies) proxy.delayMs = delayMs;
  }
}

// Returns the address of a proxy that reads each connection to the gateway at `bytesPerSecond`.
export async function startThrottlingProxy(gatewayAddress, bytesPerSecond) {
  const { hostname, port } = new URL(gatewayAddress);
  const server = net.createServer((downstream) => {
    const upstream = net.connect(Number(port), hostname);
    let nextReadTime = performance.now();
    for (const socket of [upstream, downstream]) socket.setNoDelay(true).on("error", () => {}); // "close" follows.
    downstream.on("data", (bytes) => upstream.write(bytes)).on("close", () => upstream.destroy());
    upstream.on("close", () => downstream.end()).on("data", (bytes) => {
      downstream.write(bytes);
      nextReadTime = Math.max(nextReadTime, performance.now() - 5) + (1000 * bytes.length) / bytesPerSecond;
      if (nextReadTime - performance.now() < 1) return;
      upstream.pause();
      setTimeout(() => upstream.resume(), nextReadTime - performance.now());
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `ws://127.0.0.1:${server.address().port}`;
}
