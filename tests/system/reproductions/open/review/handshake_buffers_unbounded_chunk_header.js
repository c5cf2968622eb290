// A gateway buffers a handshake request without any limit if it announces a chunked body, although the limit is 8 KiB.
// The client needs no token. In --control the same 128 MiB are the value of a header field.
import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import { Cluster, IS_CONTROL, expectAtMost } from "../../harness/index.js";

const cluster = await Cluster.start();
const readPeakMebibytes = () => fs.readFileSync(`/proc/${cluster.getProcessId("gateway-0")}/status`, "utf8").match(/VmHWM:\s+(\d+)/)[1] / 1024;
const initialMebibytes = readPeakMebibytes();

const { hostname, port } = new URL(cluster.gateways[0]);
const socket = net.connect(Number(port), hostname).on("error", () => {});
await once(socket, "connect");
socket.write(`GET / HTTP/1.1\r\nHost: ${hostname}\r\n${IS_CONTROL ? "Cookie: " : "Transfer-Encoding: chunked\r\n\r\n1;"}`);
const block = Buffer.alloc(1 << 20, "a");
for (let blockCount = 0; blockCount < 128 && !socket.destroyed; ++blockCount) await new Promise((resolve) => socket.write(block, resolve));
expectAtMost("the growth of the gateway's peak memory, in MiB", Math.round(readPeakMebibytes() - initialMebibytes), 16);
