// A C++ client has a ring in its inventory while a late inspection still has it. It inspects an empty chest, loses the ring, and then gets the former
// inspection's change. get_inspection() then has the ring as the empty chest's contents. --control does not stall the client's uplink.
import { spawn } from "node:child_process";
import { Cluster, IS_CONTROL, ProxyGroup, callAction, expectEqual, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { compileCppProgram } from "../../harness/native_programs.js";

let feedProxies;
const cluster = await Cluster.start({ shardCount: 2, gatewayCount: 2, tables: '[types.ring]\nkind = "item"\n[types.chest]\nkind = "container"', script: `
nimbara.define_action("create_chest", function(_, position) return nimbara.create_object("chest", {position = position}) end)
nimbara.define_action("fill", function(_, chest) nimbara.mint_item(chest, "ring") end)
nimbara.define_action("send", function(_, v) nimbara.send_message(v.chest, v.player, "gift", {items = v.chest.items}) end)
nimbara.on_message("gift", function(player) nimbara.set_timer(player, "burn", 0.1) end)
nimbara.on_timer("burn", function(player) nimbara.burn_item(player.items[1], player) end)`,
async configureProcesses(cluster) {
  feedProxies = await cluster.addProxies("gateway-0", 1);
} });
const [ada, bob] = await Promise.all(["ada", "bob"].map((name) => cluster.connectClient(name, { gateways: [cluster.gateways[1]] })));
await teleportPlayer(ada, 998, 500);
await teleportPlayer(bob, 1200, 500);
await sleep(1000);
const [firstChest, secondChest] = [await callAction(bob, "create_chest", { x: 1004, y: 500 }), await callAction(ada, "create_chest", { x: 996, y: 500 })];
await callAction(bob, "fill", firstChest);
await ada.logout();
const program = await compileCppProgram(cluster, String.raw`
#include <nimbara/socket_client.h>
#include <iostream>
using namespace nimbara;
constexpr ObjectId first_chest{${firstChest}u}, second_chest{${secondChest}u};
struct Player : ClientObserver {
  explicit Player(ClientOptions options) : socket(std::move(options), *this) {}
  void handle_connection_event(const ConnectionEvent& event) override {
    if (event.type == ConnectionEvent::Type::logged_in) client.inspect(first_chest);
  }
  void handle_frame(const ViewFrame&) override {
    const Inspection& inspection = client.get_inspection();
    const std::string state = std::string(inspection.holder == first_chest ? "first" : "second") + " accessible=" + std::to_string(inspection.is_accessible) +
        " contents=" + std::to_string(inspection.contents.size()) + " inventory=" + std::to_string(client.get_private_state().inventory.size());
    if (state != std::exchange(last_state, state)) std::cout << state << std::endl;
    if (inspection.holder == first_chest && !client.get_private_state().inventory.empty()) client.inspect(second_chest);
  }
  std::string last_state;
  SocketClient socket;
  Client& client = socket.get_client();
};
int main(int, char** arguments) { Player({.gateway_addresses = {arguments[2]}, .token = arguments[1]}).socket.run(); }`);
const clientProxies = await ProxyGroup.start([cluster.gateways[0]]);
const child = spawn(program, [cluster.makeToken("ada"), clientProxies.addresses[0]]);
process.on("exit", () => child.kill("SIGKILL"));
let output = "";
child.stdout.on("data", (bytes) => (output += bytes));
await waitUntil("the inspection has the ring", () => output.includes("first accessible=1 contents=1"));
await sleep(1000);
feedProxies.stallTraffic();
if (!IS_CONTROL) clientProxies.proxies[0].blockSender(clientProxies.proxies[0].source);
await callAction(bob, "send", { chest: firstChest, player: ada.self.id });
await sleep(350);
feedProxies.resumeTraffic();
await sleep(250);
clientProxies.resumeTraffic();
await sleep(2000);
expectEqual("whether the empty chest's inspection has had an item", /second accessible=. contents=1/.test(output), false);
