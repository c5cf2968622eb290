// Gateways can't share a proxy's port under different paths: `init`, --advertise, the console and the C client refuse
// such URLs. --control dials the gateways directly.
import { execFile } from "node:child_process";
import { once } from "node:events";
import http from "node:http";
import net from "node:net";
import path from "node:path";
import { promisify } from "node:util";
import { Client } from "@nimbara/client";
import { EXECUTABLE, IS_CONTROL, allocateAddress, expectEqual, pollCondition, requireCommand, runCommand } from "../../harness/index.js";
import { initializeCity } from "../../harness/launcher.js";

const runProgram = promisify(execFile);
const routes = new Map(["/gateway0", "/city/gateway1/", "/gateway?index=2"].map((target) => [target, allocateAddress()]));
const proxyAddress = allocateAddress();
const toSocketOptions = (address) => ({ host: address.split(":")[0], port: Number(address.split(":")[1]) });
const proxy = http.createServer().on("upgrade", (request, socket) => {
  if (!routes.has(request.url)) return socket.destroy();
  const upstream = net.connect(toSocketOptions(routes.get(request.url)));
  const headerLines = Object.entries(request.headers).map(([name, value]) => `${name}: ${value}\r\n`);
  upstream.write(`GET ${request.url} HTTP/1.1\r\n${headerLines.join("")}\r\n`);
  for (const [source, destination] of [[socket, upstream], [upstream, socket]]) source.on("error", () => destination.destroy()).pipe(destination);
});
await once(proxy.listen(toSocketOptions(proxyAddress)), "listening");
const listenAddresses = [...routes.values()].map((address) => `ws://${address}`);
const gateways = IS_CONTROL ? listenAddresses : [...routes.keys()].map((target) => `ws://${proxyAddress}${target}`);
// A small city gets advice only if it has several shards.
const launcher = await initializeCity(["--gateways", gateways, "--gateway-listen", listenAddresses], { shardCount: 2 })
  .catch((error) => expectEqual("the error of init", error.message, undefined));
launcher.commandLines.get("up").push("--no-console");
await launcher.startCity();
const createToken = (account) => requireCommand("token", launcher.directory, "--account", account);

const client = new Client({ gateways: [gateways[0]], token: await createToken("ada") });
await client.ready;
const usesAdvice = () => [client.activeGateway, client.standbyGateway].some((address) => gateways.indexOf(address) > 0);
expectEqual("whether the TypeScript client connects to an advised gateway", await pollCondition(usesAdvice, 60_000), true);

// Unlike that of `up`, this console dials the public addresses.
launcher.commandLines.set("console", ["console", launcher.directory]);
launcher.startProcesses("console");
const canFreeze = async () => (await runCommand("staff", "freeze", "ada", launcher.directory, "--reason", "test")).exitCode === 0;
expectEqual("whether a staff command succeeds", await pollCondition(canFreeze, 60_000), true);

launcher.writeFiles({ "player.c": String.raw`
#include <nimbara.h>
#include <stdio.h>
#include <unistd.h>
int main(int argument_count, const char** arguments) {
  nimbara_client* client = nimbara_create_client(arguments + 2, argument_count - 2, arguments[1]);
  while (client != NULL) {
    const nimbara_update* update = nimbara_poll(client);
    for (size_t index = 0; index < update->event_count; ++index) {
      const nimbara_event* event = &update->events[index];
      if (event->type == NIMBARA_EVENT_LOGGED_IN || event->type == NIMBARA_EVENT_SESSION_ENDED) return puts(event->name) < 0;
    }
    usleep(16000);
  }
}` });
const library = process.env.NIMBARA_C_LIBRARY ?? path.resolve(EXECUTABLE, "../sdk/c/libnimbara.so");
const program = `${launcher.directory}/player`;
await runProgram("cc", [`${program}.c`, "-o", program, `-I${import.meta.dirname}/../../../../../sdk/c`, library, `-Wl,-rpath,${path.dirname(library)}`]);
for (const [index, address] of gateways.entries()) {
  const { stdout } = await runProgram(program, [await createToken(`player${index}`), address]);
  expectEqual(`whether the C client logs in through ${address} (${stdout.trim()})`, gateways.includes(stdout.trim()), true);
}
