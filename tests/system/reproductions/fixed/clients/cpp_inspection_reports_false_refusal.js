// A C++ observer takes a ring from one chest, and inspects a second chest from handle_private_state when the ring arrives. It gets
// handle_inspection for the second chest with is_accessible false, which means that the inspection has ended, although no gateway
// has refused it. --control calls inspect from handle_result, which runs after that frame's handle_inspection.
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../../harness/index.js";
import { compileCppProgram, runProgram } from "../../harness/native_programs.js";

const cluster = await Cluster.start({ tables: '[types.ring]\nkind = "item"\n[types.chest]\nkind = "container"', script: `
nimbara.define_action("create_chest", function(player)
  local chest = nimbara.create_object("chest", {position = player})
  nimbara.mint_item(chest, "ring")
  return chest
end)` });
const client = await cluster.connectClient("ada");
const chestIds = [await callAction(client, "create_chest"), await callAction(client, "create_chest")];
await client.logout();

const program = await compileCppProgram(cluster, String.raw`
#include <nimbara/socket_client.h>
#include <iostream>
using namespace nimbara;
constexpr ObjectId first_chest{${chestIds[0]}u}, second_chest{${chestIds[1]}u};
struct Player : ClientObserver {
  explicit Player(ClientOptions options) : socket(std::move(options), *this) {}
  void handle_connection_event(const ConnectionEvent& event) override {
    if (event.type == ConnectionEvent::Type::logged_in) client.inspect(first_chest);
  }
  void handle_inspection(const Inspection& inspection) override {
    if (inspection.holder == second_chest) {
      std::cout << (inspection.is_accessible ? "accessible\n" : "inaccessible\n");
      if (inspection.is_accessible) client.logout();
    } else if (!inspection.contents.empty()) {
      proto::Action action;
      action.set_target(to_number(first_chest));
      action.mutable_take()->set_item(to_number(inspection.contents[0].id));
      client.send_action(action);
    }
  }
  void handle_private_state(const PrivateState& state) override {
    if (!${IS_CONTROL} && !state.inventory.empty()) client.inspect(second_chest);
  }
  void handle_result(const proto::ActionResult&) override {
    if (${IS_CONTROL}) client.inspect(second_chest);
  }
  SocketClient socket;
  Client& client = socket.get_client();
};
int main(int, char** arguments) { Player({.gateway_addresses = {arguments[2]}, .token = arguments[1]}).socket.run(); }`);
const { stdout } = await runProgram(program, [cluster.makeToken("ada"), cluster.gateways[0]], { timeout: 60_000 });
expectEqual("the reported inspections of the second chest", stdout.trim().split("\n"), ["accessible"]);
