// nimbara_logout fails before the first frame, so a C program can't cancel a login. If the login is saved by then, the character stays
// online and keeps the city's last slot for 45 s after the program has quit. --control calls nimbara_logout after the first frame.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { Cluster, IS_CONTROL, ProxyGroup, expectEqual, sleep, waitUntil } from "../../harness/index.js";
import { compileCProgram } from "../../harness/native_programs.js";

const cluster = await Cluster.start({ tables: "[players]\nmax_player_count = 2" });
const program = await compileCProgram(cluster, String.raw`
#include <nimbara/nimbara.h>
#include <poll.h>
#include <stdio.h>
int main(int argument_count, const char** arguments) {
  nimbara_client* client = nimbara_create_client(arguments + 2, argument_count - 2, arguments[1]);
  struct pollfd input = {0, POLLIN};
  int is_logged_in = 0;
  while (poll(&input, 1, 5) == 0 || (${Number(IS_CONTROL)} && !is_logged_in)) is_logged_in = nimbara_poll(client)->player.character != 0;
  if (!nimbara_logout(client)) printf("nimbara_logout: %s\n", nimbara_get_last_error());
  for (int count = 0; count < 200; ++count, poll(NULL, 0, 5)) nimbara_poll(client);
  nimbara_destroy_client(client);
}`);
const proxies = await ProxyGroup.start(cluster.gateways);
proxies.setDelay(300);
const observer = await cluster.connectClient("observer");
const child = spawn(program, [cluster.makeToken("ada"), proxies.addresses[0]], { stdio: ["pipe", "inherit", "inherit"] });
await waitUntil("the observer sees the character", () => observer.objects.size === 2);
child.stdin.write("\n");
await once(child, "exit");
const hasLoggedIn = await Promise.race([cluster.startClient("bob").ready.then(() => true), sleep(15_000, false)]);
expectEqual("whether the next player has logged in within 15 s", hasLoggedIn, true);
