// The C client converts the public state of every object of a first frame to JSON in one nimbara_poll, after each login
// and each switch. With a large view, that call needs more than the 500 ms within which the next one is due.
// --control makes the objects' field a server field.
import { execFile } from "node:child_process";
import path from "node:path";
import { promisify } from "node:util";
import { Cluster, IS_CONTROL, callAction, expectAtMost } from "../../harness/index.js";

const runProgram = promisify(execFile);
const cluster = await Cluster.start({ gatewayCount: 2,
  tables: `[types.plant]\nkind = "prop"\n[types.plant.fields]\nstats = { type = "table", visibility = "${IS_CONTROL ? "server" : "public"}" }`,
  script: `
nimbara.define_action("create_plants", function(player)
  local stats = {}
  for index = 1, 100 do stats["stat_" .. index] = index end
  for _ = 1, 50 do nimbara.create_object("plant", { position = player, fields = { stats = stats } }) end
end)` });
const client = await cluster.connectClient("ada");
for (let index = 0; index < 140; ++index) await callAction(client, "create_plants");
await client.logout();

cluster.writeFiles({ "player.c": String.raw`
#include "nimbara.h"
#include <stdio.h>
#include <time.h>
#include <unistd.h>
static long get_cpu_time_ms(void) {
  struct timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}
int main(int argument_count, const char** arguments) {
  nimbara_client* client = nimbara_create_client(arguments + 2, argument_count - 2, arguments[1]);
  for (int poll_count = 0; poll_count < 2000; ++poll_count, usleep(16000)) {
    const long start_ms = get_cpu_time_ms();
    if (nimbara_poll(client)->object_count == 0) continue;
    printf("%ld", get_cpu_time_ms() - start_ms);
    return 0;
  }
  return 1;
}` });
const program = `${cluster.directory}/player`;
const library = path.resolve(process.env.NIMBARA_C_LIBRARY ?? "build/release/sdk/c/libnimbara.so");
await runProgram("cc", [`${program}.c`, "-o", program, "-Isdk/c", library, `-Wl,-rpath,${path.dirname(library)}`]);
const cpuTimeMs = Number((await runProgram(program, [cluster.makeToken("ada"), ...cluster.gateways])).stdout);
console.log({ cpuTimeMs });
expectAtMost("the CPU time of the nimbara_poll with the first frame in ms", cpuTimeMs, 500);
