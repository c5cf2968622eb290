// Both directions of the client protocol, into a real Gateway and a real Client.
#include "auth/token.h"
#include "client.h"
#include "gateway/server/gateway.h"
#include "protocol/client.pb.h"
#include "protocol/codec/client_rows.h"
#include "protocol/codec/state_patch.h"
#include "simulator/simulated_cluster.h"
#include "tests/fuzz/targets/support.h"
#include "tests/unit/gateway/support/fake_log.h"

namespace nimbara::fuzz {
namespace {

// The lowest bit of `control` selects one of two connections.
constexpr std::uint8_t disconnect_bit = 0x02;  // Ends that connection first.
constexpr std::uint8_t command_bit = 0x04;     // The Client sends a move, an action and an inspect.
constexpr const char* secret = "secret";

class RecordingPeer final : public Process {
 public:
  void handle_connect(ConnectionId /*connection*/, const PeerIdentity& /*peer*/) override {}
  void handle_message(ConnectionId /*connection*/, std::string_view message) override {
    messages.push_back({command_bit, std::string(message)});
  }
  void handle_disconnect(ConnectionId connection) override { ended_connections.insert(connection); }
  Instant poll() override { return Instant::max(); }
  void request_shutdown() override {}
  [[nodiscard]] bool is_finished() const override { return false; }

  Input messages;
  std::set<ConnectionId> ended_connections;
};

class GatewayHarness {
 public:
  GatewayHarness() {
    log_.start([](Environment& environment) {
      auto log = std::make_unique<FakeLog>(environment);
      log->add_item(log->add_account("a", make_pose(0, 0)), "held");
      log->add_item(log->add_object(proto::KIND_SHOP, make_pose(1, 1)), "sold");
      log->add_object(proto::KIND_NPC_VEHICLE, make_pose(5, 5, 10));
      return log;
    });
    gateway_.start([](Environment& environment) {
      return std::make_unique<Gateway>(environment, GatewayOptions{{"log:1"}, secret});
    });
    client_.start([](Environment&) { return std::make_unique<RecordingPeer>(); });
    cluster_.run_for(10ms);
  }

  // Returns whether every connection is still open.
  bool run_input(const Input& input) {
    for (const Step& step : input) {
      ConnectionId& connection = connections_[step.control % 2];
      if (connection == ConnectionId{} || (step.control & disconnect_bit) != 0 ||
          get_peer().ended_connections.contains(connection)) {
        client_.close(connection);
        connection = client_.dial("ws://gateway:1");
        cluster_.run_for(2ms);
      }
      client_.send(connection, step.payload);
      cluster_.run_for(std::min<Duration>(get_delay(step), 200ms));
      NIMBARA_CHECK(gateway_.is_running(), "the gateway stopped: {}", gateway_.get_failure());
    }
    return get_peer().ended_connections.empty();
  }

  [[nodiscard]] RecordingPeer& get_peer() const { return *client_.get_process<RecordingPeer>(); }

 private:
  SimulatedCluster cluster_{/*seed=*/1};
  SimulatedHost& log_ = cluster_.add_host("log:1", Role::replica);
  SimulatedHost& gateway_ = cluster_.add_host("gateway:1", Role::gateway);
  SimulatedHost& client_ = cluster_.add_host("client", Role::player);
  std::array<ConnectionId, 2> connections_{};
};

bool run_requests(const Input& input) { return GatewayHarness().run_input(input); }

std::string make_hello(const proto::SessionProof* session) {
  proto::ToGateway message;
  message.mutable_hello()->set_protocol_version(client_protocol_version);
  message.mutable_hello()->set_token(sign_token({"a", WallTime{4'000'000'000s}}, secret));
  if (session != nullptr) *message.mutable_hello()->mutable_session() = *session;
  return message.SerializeAsString();
}

Input make_session_requests() {
  const auto make_request = [](const std::string& text) {
    return make_step<proto::ToGateway>(short_delay_bits, text);
  };
  return {{2 * short_delay_bits, make_hello(nullptr)},
          make_request("move { sequence: 1 velocity_mm_per_s { x: 5000 } heading: 9 }"),
          make_request("action { sequence: 1 action: 'a' }"),
          make_request("inspect { request: 1 holder: 3 }"),
          make_request("received_byte_count: 100 ping {}")};
}

Input record_replies() {
  GatewayHarness harness;
  harness.run_input(make_session_requests());
  return harness.get_peer().messages;
}

std::vector<Input> make_request_seeds() {
  Input resumption = make_session_requests();
  for (const Step& step : record_replies()) {
    proto::FromGateway reply;
    if (reply.ParseFromString(step.payload) && reply.frame().has_welcome()) {
      resumption.push_back({1, make_hello(&reply.frame().welcome().session())});
    }
  }
  resumption.push_back(make_step<proto::ToGateway>(1 | short_delay_bits, "activate {}"));
  resumption.erase(resumption.begin() + 1, resumption.begin() + 3);
  return {make_session_requests(), resumption};
}

bool run_replies(const Input& input) {
  NullEnvironment environment;
  ClientObserver observer;
  Client client(environment, {{"ws://a:1", "ws://b:1"}, "token"}, observer);
  std::size_t connection_count = 0;
  for (const Step& step : input) {
    std::ignore = client.poll();
    while (connection_count < environment.dialled_connections.size()) {
      client.handle_connect(environment.dialled_connections[connection_count++], {});
    }
    std::vector<ConnectionId> connections = environment.dialled_connections;
    std::erase_if(connections, [&](ConnectionId id) { return !client.owns_connection(id); });
    environment.now += get_delay(step);
    if (connections.empty()) continue;
    const ConnectionId connection =
        step.control % 2 == 0 ? connections.front() : connections.back();
    if ((step.control & disconnect_bit) != 0) {
      client.handle_disconnect(connection);
    } else {
      client.handle_message(connection, step.payload);
    }
    for (const ViewObject& object : client.get_view()) {
      NIMBARA_CHECK(client.find_object(object.id) == &object && object.details != nullptr,
                    "the view has object {} twice, or without details", to_number(object.id));
    }
    if ((step.control & command_bit) != 0 && client.is_logged_in()) {
      client.send_move({}, 0);
      client.send_action({});
      if (client.get_inspection().holder == ObjectId{}) client.inspect(ObjectId{3});
    }
  }
  return client.is_logged_in();
}

std::vector<Input> make_reply_seeds() {
  Input fragments;
  for (const Step& step : record_replies()) {
    for (const bool is_last : {false, true}) {
      proto::FromGateway message;
      message.mutable_fragment()->set_part(is_last ? step.payload.substr(1)
                                                   : step.payload.substr(0, 1));
      message.mutable_fragment()->set_is_last(is_last);
      fragments.push_back({step.control, message.SerializeAsString()});
    }
  }
  return {record_replies(), fragments};
}

// The first payload is a public state. The second is tried both as its successor and as a patch.
bool run_state_patch(const Input& input) {
  if (input.size() < 2) return false;
  const std::string& before = input[0].payload;
  ByteBuffer patch;
  append_state_patch(before, input[1].payload, patch);
  std::string after;
  NIMBARA_CHECK(apply_state_patch(before, patch.get_bytes(), after) && after == input[1].payload,
                "the patch does not reproduce the successor");
  return apply_state_patch(before, input[1].payload, after);
}

std::vector<Input> make_state_patch_seeds() {
  const std::string before = "\x08\x01\x12\x03old\x18\x02";
  ByteBuffer patch;
  append_state_patch(before, "\x08\x01\x12\x05newer\x18\x02", patch);
  return {{{0, before}, {0, std::string(patch.get_bytes())}}};
}

}  // namespace

std::vector<Target> list_client_protocol_targets() {
  return {{"to_gateway", proto::ToGateway::descriptor(), run_requests, make_request_seeds},
          {"from_gateway", proto::FromGateway::descriptor(), run_replies, make_reply_seeds},
          {"state_patch", nullptr, run_state_patch, make_state_patch_seeds}};
}

}  // namespace nimbara::fuzz
