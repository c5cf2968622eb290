// The HTTP server of the console and of every --metrics address buffers a chunk's header without any limit, before it
// checks a token. In --control the same 128 MiB are the value of a header field.
import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import { Cluster, IS_CONTROL, allocateAddress, expectAtMost } from "../../harness/index.js";

const metricsAddress = allocateAddress();
const cluster = await Cluster.start({
  hasConsole: true,
  configureProcesses: (cluster) => cluster.commandLines.get("replica-0").push("--metrics", metricsAddress),
});

async function measureGrowthMebibytes(processName, address) {
  const readPeakMebibytes = () => fs.readFileSync(`/proc/${cluster.getProcessId(processName)}/status`, "utf8").match(/VmHWM:\s+(\d+)/)[1] / 1024;
  const initialMebibytes = readPeakMebibytes();
  const [host, port] = address.split(":");
  const socket = net.connect(Number(port), host).on("error", () => {});
  await once(socket, "connect");
  socket.write(`POST / HTTP/1.1\r\nHost: ${address}\r\n${IS_CONTROL ? "Cookie: " : "Transfer-Encoding: chunked\r\n\r\n1;"}`);
  const block = Buffer.alloc(1 << 20, "a");
  for (let blockCount = 0; blockCount < 128 && !socket.destroyed; ++blockCount) await new Promise((resolve) => socket.write(block, resolve));
  socket.destroy();
  return Math.round(readPeakMebibytes() - initialMebibytes);
}

const growths = [await measureGrowthMebibytes("console", cluster.consoleAddress), await measureGrowthMebibytes("replica-0", metricsAddress)];
console.log("the console and the replica have grown by these MiB:", growths);
expectAtMost("the larger growth of the peak memory, in MiB", Math.max(...growths), 32);
