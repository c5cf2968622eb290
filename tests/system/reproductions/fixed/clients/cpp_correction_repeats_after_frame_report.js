// A C++ game reports its body's pose in handle_frame, and a script teleports it five times. handle_frame precedes handle_correction, so
// the game reports the former pose once more after the client has discarded its reports, and each teleport causes two corrections.
// --control reports after the poll.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, expectAtMost } from "../../harness/index.js";
import { compileCppProgram, runProgram } from "../../harness/native_programs.js";

const cluster = await Cluster.start({ script: 'nimbara.define_action("advance", function(player) nimbara.teleport(player, {x = player.position.x + 50, y = 50}) end)' });
const program = await compileCppProgram(cluster, String.raw`
#include <nimbara/socket_client.h>
#include <unistd.h>
#include <iostream>
using namespace nimbara;
struct Player : ClientObserver {
  explicit Player(ClientOptions options) : socket(std::move(options), *this) {}
  void handle_frame(const ViewFrame&) override {
    if (frame_count++ == 0) body = client.get_private_state().pose;
    if (frame_count % 40 == 20) {
      proto::Action action;
      action.mutable_script()->set_name("advance");
      client.send_action(action);
    }
    if (!${IS_CONTROL}) client.report_pose(body);
  }
  void handle_correction(const Pose& pose) override {
    body = pose;
    ++correction_count;
  }
  SocketClient socket;
  Client& client = socket.get_client();
  Pose body;
  int frame_count = 0;
  int correction_count = 0;
};
int main(int, char** arguments) {
  Player player({.gateway_addresses = {arguments[2]}, .token = arguments[1]});
  for (; player.frame_count < 200; usleep(5000)) {
    const int former_count = player.frame_count;
    player.socket.poll();
    if (${IS_CONTROL} && player.frame_count > former_count) player.client.report_pose(player.body);
  }
  std::cout << player.correction_count;
}`);
const correctionCount = Number((await runProgram(program, [cluster.makeToken("ada"), cluster.gateways[0]], { timeout: 120_000 })).stdout);
assert.ok(correctionCount > 0);
expectAtMost("the number of corrections after five teleports", correctionCount, 5);
