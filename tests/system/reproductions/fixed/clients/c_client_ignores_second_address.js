// A gateway's host name has two addresses, and the first drops packets, as with a broken IPv6 route or a failed machine. The C client
// never logs in, because each dial times out at the first address. --control has the first address refuse the connection instead.
// Needs root.
// Takes about 70 s.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import net from "node:net";
import { Cluster, IS_CONTROL, expectEqual } from "../../harness/index.js";
import { compileCProgram, runProgram } from "../../harness/native_programs.js";

const cluster = await Cluster.start();
const { hostname, port } = new URL(cluster.gateways[0]);
// Every address selection rule of getaddrinfo prefers this address, or keeps the order of the hosts file.
const firstAddress = "127.0.0.1";
const gatewayAddress = hostname;

// A stopped listener with a full accept queue drops each SYN.
const listener = spawn(process.execPath, ["-e",
  `const server = require("net").createServer().listen({ host: "${firstAddress}", port: 0, backlog: 1 }, () => console.log(server.address().port))`]);
process.on("exit", () => listener.kill("SIGKILL"));
const sharedPort = Number((await once(listener.stdout, "data"))[0]);
if (IS_CONTROL) {
  listener.kill("SIGKILL");
} else {
  listener.kill("SIGSTOP");
  for (let count = 0; count < 8; ++count) net.connect(sharedPort, firstAddress).on("error", () => {});
}
const relay = net.createServer((socket) => {
  const upstream = net.connect(Number(port), hostname);
  for (const end of [socket, upstream]) end.on("error", () => {});
  socket.pipe(upstream).pipe(socket);
});
await once(relay.listen(sharedPort, gatewayAddress), "listening");

const program = await compileCProgram(cluster, String.raw`
#include <nimbara/nimbara.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
int main(int argument_count, const char** arguments) {
  nimbara_client* client = nimbara_create_client(arguments + 2, argument_count - 2, arguments[1]);
  for (const time_t end_time = time(NULL) + 60; time(NULL) < end_time; usleep(16000)) {
    if (nimbara_poll(client)->player.character != 0) return puts("logged in") < 0;
  }
  return puts("no login after 60 s") < 0;
}`);

// Only the client sees this hosts file, in a mount namespace of its own.
cluster.writeFiles({ hosts: `${firstAddress} gateway.test\n${gatewayAddress} gateway.test\n`, "host.conf": "multi on\n" });
async function runWithHostsFile(...commandLine) {
  const script = 'mount --bind "$0/hosts" /etc/hosts && mount --bind "$0/host.conf" /etc/host.conf && exec "$@"';
  return (await runProgram("unshare", ["--mount", "sh", "-c", script, cluster.directory, ...commandLine])).stdout.trim();
}
assert.match(await runWithHostsFile("getent", "ahosts", "gateway.test"), new RegExp(`^${firstAddress} [^]*${gatewayAddress}`));
const clientArguments = [cluster.makeToken("ada"), `ws://gateway.test:${sharedPort}`];
assert.equal(await runWithHostsFile(process.execPath, "--input-type=module", "-e", `import { Client } from "@nimbara/client";
  await (await Client.connect({ token: process.argv[1], gateways: [process.argv[2]] })).logout();
  console.log("logged in");`, ...clientArguments), "logged in", "the TypeScript client reaches the second address");
expectEqual("the outcome of the C client's login", await runWithHostsFile(program, ...clientArguments), "logged in");
