// A game destroys its C client in an atexit handler, or with --global its C++ client as a global object. The library then writes to
// its destroyed thread_local buffers, and the game crashes at its exit. --control destroys the client before main returns.
// Variants: --global
import { spawnSync } from "node:child_process";
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, expectEqual, hasOption } from "../../harness/index.js";
import { compileCProgram, compileCppProgram } from "../../harness/native_programs.js";

const cluster = await Cluster.start({ gatewayCount: 2 });
const program = hasOption("--global") ? await compileCppProgram(cluster, String.raw`
#include <nimbara/socket_client.h>
#include <unistd.h>
#include <iostream>
nimbara::ClientObserver observer;
std::unique_ptr<nimbara::SocketClient> connection;
int main(int argument_count, char** arguments) {
  connection = std::make_unique<nimbara::SocketClient>(
      nimbara::ClientOptions{.gateway_addresses = {arguments + 2, arguments + argument_count}, .token = arguments[1]}, observer);
  for (int move_count = 0; move_count < 60; usleep(16000)) {
    connection->poll();
    if (connection->get_client().is_logged_in()) connection->get_client().send_move({1000, 0, 0}, ++move_count);
  }
  std::cout << "played" << std::endl;
  if (${IS_CONTROL}) connection.reset();
}`) : await compileCProgram(cluster, String.raw`
#include <nimbara/nimbara.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static nimbara_client* client;
static void destroy_client(void) {
  nimbara_destroy_client(client);
  client = NULL;
}
int main(int argument_count, const char** arguments) {
  client = nimbara_create_client(arguments + 2, argument_count - 2, arguments[1]);
  atexit(destroy_client);
  for (int move_count = 0; move_count < 60; usleep(16000)) {
    if (nimbara_poll(client)->player.character != 0) nimbara_send_move(client, 1, 0, 0, ++move_count);
  }
  puts("played");
  fflush(stdout);
  if (${Number(IS_CONTROL)}) destroy_client();
  return 0;
}`);

// Whether the allocator detects the writes depends on the heap's layout.
for (let attempt = 0; attempt < 10; ++attempt) {
  const { status, signal, stdout, stderr } = spawnSync("sh", ["-c", 'ulimit -c 0 && exec "$@"', "sh", program, cluster.makeToken("ada"), ...cluster.gateways], { encoding: "utf8" });
  assert.match(stdout, /played/);
  expectEqual(`the exit status of the game (${stderr.trim()})`, signal ?? status, 0);
}
