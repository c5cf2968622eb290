// 50 boards in view have a public table of 200 rows, and a counter that changes in every step. The states arrive faster than the 100 ms
// of each nimbara_poll convert them to JSON, so no update is ever whole: the program gets no event, result or pose again, and its
// memory grows by hundreds of MB per second. It polls every 400 ms. --control changes the counters once per second.
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../../harness/index.js";
import { compileCProgram, runProgram } from "../../harness/native_programs.js";

const INTERVAL_S = IS_CONTROL ? 1 : 0.05;
const cluster = await Cluster.start({
  tables: `[types.board]\nkind = "prop"\nfields.rows = { type = "table", visibility = "public" }
fields.count = { type = "integer", visibility = "public" }`,
  script: `
nimbara.define_action("create_board", function(player)
  local rows = {}
  for index = 1, 200 do rows[index] = {id = index, score = 7 * index} end
  local board = nimbara.create_object("board", {position = player, fields = {rows = rows}})
  nimbara.set_timer(board, "count", ${INTERVAL_S}, {interval = ${INTERVAL_S}})
end)
nimbara.on_timer("count", function(board) board.fields.count = board.fields.count + 1 end)`,
});
const program = await compileCProgram(cluster, String.raw`
#include <nimbara/nimbara.h>
#include <stdio.h>
#include <sys/resource.h>
#include <unistd.h>
int main(int argument_count, const char** arguments) {
  nimbara_client* client = nimbara_create_client(arguments + 2, argument_count - 2, arguments[1]);
  int poll_count = 0, has_result = 0;
  /* It counts the polls from the login on, and sends the action in the third. */
  for (; poll_count < 13 && !has_result; usleep(poll_count > 0 ? 400000 : 10000)) {
    const nimbara_update* update = nimbara_poll(client);
    for (size_t index = 0; index < update->event_count; ++index) has_result |= update->events[index].type == NIMBARA_EVENT_RESULT;
    if (nimbara_send_move(client, 0, 0, 0, 0) != 0 && ++poll_count == 3) nimbara_send_action(client, "{\"script\": {\"name\": \"ping\"}}");
  }
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  printf("{\"hasResult\": %d, \"memoryMb\": %ld}", has_result, usage.ru_maxrss / 1024);
}`);
const builder = await cluster.connectClient("builder");
await Promise.all(Array.from({ length: 50 }, () => callAction(builder, "create_board")));
await builder.logout();
const outcome = JSON.parse((await runProgram(program, [cluster.makeToken("ada"), ...cluster.gateways], { timeout: 60_000 })).stdout);
console.log(outcome);
expectEqual("whether the program has the action's result after 10 polls", outcome.hasResult, 1);
