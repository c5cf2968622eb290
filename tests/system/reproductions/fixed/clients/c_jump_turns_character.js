// nimbara_send_jump before the first move turns the character to the east, because the C and C++ clients send a move with
// heading 0 and without keeps_heading. The TypeScript client keeps the heading. --control jumps with that client.
import { execFile } from "node:child_process";
import path from "node:path";
import { promisify } from "node:util";
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../../harness/index.js";

const runProgram = promisify(execFile);
const cluster = await Cluster.start();
const client = await cluster.connectClient("ada");
await callAction(client, "travel", { x: 50, y: 50, heading: 90 });
if (IS_CONTROL) {
  client.jump();
  await client.confirmMove();
}
await client.logout();

cluster.writeFiles({ "player.c": String.raw`
#include "nimbara.h"
#include <unistd.h>
int main(int argument_count, const char** arguments) {
  nimbara_client* client = nimbara_create_client(arguments + 2, argument_count - 2, arguments[1]);
  uint64_t sequence = 0;
  for (int poll_count = 0; poll_count < 1000; ++poll_count, usleep(16000)) {
    const nimbara_update* update = nimbara_poll(client);
    if (sequence == 0 && update->player.character != 0) sequence = nimbara_send_jump(client);
    if (sequence != 0 && update->player.last_move_sequence >= sequence) return 0;
  }
  return 1;
}` });
const program = `${cluster.directory}/player`;
const library = path.resolve(process.env.NIMBARA_C_LIBRARY ?? "build/release/sdk/c/libnimbara.so");
await runProgram("cc", [`${program}.c`, "-o", program, "-Isdk/c", library, `-Wl,-rpath,${path.dirname(library)}`]);
if (!IS_CONTROL) await runProgram(program, [cluster.makeToken("ada"), ...cluster.gateways]);
const { location } = await cluster.connectClient("ada");
expectEqual("the saved heading in degrees after a jump", Math.round((location.heading * 180) / Math.PI), 90);
