// The C client converts the whole inventory to JSON for each part of it that arrives. With a large inventory, one
// nimbara_poll therefore takes longer than the 500 ms within which the next one is due.
// --control makes the items' field a server field, so that the inventory arrives in one frame.
// Needs an idle machine.
import { execFile } from "node:child_process";
import path from "node:path";
import { promisify } from "node:util";
import { Cluster, EXECUTABLE, IS_CONTROL, callAction, expectAtMost } from "../../harness/index.js";

const runProgram = promisify(execFile);
const cluster = await Cluster.start({ gatewayCount: 2,
  tables: `[types.book]\nkind = "item"\n[types.book.fields]\nstats = { type = "table", visibility = "${IS_CONTROL ? "server" : "public"}" }`,
  script: `
nimbara.define_action("mint_books", function(player)
  local stats = {}
  for index = 1, 100 do stats["stat_" .. index] = index end
  for _ = 1, 50 do nimbara.mint_item(player, "book", 1, { fields = { stats = stats } }) end
end)` });
const client = await cluster.connectClient("ada");
for (let index = 0; index < 80; ++index) await callAction(client, "mint_books");
await client.logout();

cluster.writeFiles({ "player.c": String.raw`
#include <nimbara.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
static long get_time_ms(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}
int main(int argument_count, const char** arguments) {
  nimbara_client* client = nimbara_create_client(arguments + 2, argument_count - 2, arguments[1]);
  long max_poll_ms = 0, start_ms = get_time_ms();
  int is_complete = 0, switch_count = 0, has_ended = 0;
  while (!is_complete && !has_ended && get_time_ms() - start_ms < 20000) {
    long poll_start_ms = get_time_ms();
    const nimbara_update* update = nimbara_poll(client);
    if (get_time_ms() - poll_start_ms > max_poll_ms) max_poll_ms = get_time_ms() - poll_start_ms;
    for (size_t index = 0; index < update->event_count; ++index) {
      const nimbara_event* event = &update->events[index];
      switch_count += event->type == NIMBARA_EVENT_SWITCHED;
      has_ended |= event->type == NIMBARA_EVENT_SESSION_ENDED;
      is_complete |= event->type == NIMBARA_EVENT_PRIVATE_STATE && strstr(event->text, "\"is_inventory_complete\":true") != NULL;
    }
    usleep(16000);
  }
  printf("{\"maxPollMs\":%ld,\"durationMs\":%ld,\"isComplete\":%d,\"switchCount\":%d,\"hasEnded\":%d}",
         max_poll_ms, get_time_ms() - start_ms, is_complete, switch_count, has_ended);
}` });
const library = process.env.NIMBARA_C_LIBRARY ?? path.resolve(EXECUTABLE, "../sdk/c/libnimbara.so");
const includeDirectory = path.resolve(import.meta.dirname, "../../../../../sdk/c");
const program = `${cluster.directory}/player`;
await runProgram("cc", [`${program}.c`, "-o", program, `-I${includeDirectory}`, library, `-Wl,-rpath,${path.dirname(library)}`]);
const report = JSON.parse((await runProgram(program, [cluster.makeToken("ada"), ...cluster.gateways])).stdout);
console.log(report);
expectAtMost("the longest nimbara_poll in ms", report.maxPollMs, 500);
