// A client that sends the messages of a test, without the client library.
#pragma once

#include "protocol/client.pb.h"
#include "protocol/codec/client_rows.h"
#include "tests/unit/gateway/gateway_fixture.h"

namespace nimbara {

// Sends fixed messages to the first gateway, and keeps the answer.
struct ScriptedClient final : Process {
  ScriptedClient(Environment& host, std::vector<std::string> script)
      : environment(host), messages(std::move(script)), connection(host.dial("ws://gateway:1")) {}

  void handle_connect(ConnectionId /*connection*/, const PeerIdentity& /*peer*/) override {
    for (const std::string& message : messages) environment.send(connection, message);
  }
  void handle_message(ConnectionId /*connection*/, std::string_view bytes) override {
    EXPECT_TRUE(last_message.ParseFromString(std::string(bytes)));
    frame_count += last_message.has_frame() ? 1 : 0;
    received_byte_count += bytes.size();
    if (last_message.has_redundancy_offer()) redundancy_key = last_message.redundancy_offer().key();
  }
  void handle_disconnect(ConnectionId /*connection*/) override { is_disconnected = true; }
  Instant poll() override { return Instant::max(); }
  void request_shutdown() override {}
  [[nodiscard]] bool is_finished() const override { return false; }

  void send_ping(std::uint32_t acknowledgement_delay_ms) const {
    proto::ToGateway message;
    message.mutable_ping();
    message.set_received_byte_count(received_byte_count);
    message.set_acknowledgement_delay_ms(acknowledgement_delay_ms);
    environment.send(connection, message.SerializeAsString());
  }

  Environment& environment;
  std::vector<std::string> messages;
  ConnectionId connection;
  proto::FromGateway last_message;
  int frame_count = 0;
  std::uint64_t received_byte_count = 0;
  std::uint64_t redundancy_key = 0;
  bool is_disconnected = false;
};

class ScriptedClientFixture : public GatewayFixture {
 protected:
  proto::ToGateway make_hello(const std::string& account) {
    proto::ToGateway message;
    message.mutable_hello()->set_protocol_version(client_protocol_version);
    message.mutable_hello()->set_token(make_token(account));
    return message;
  }

  const ScriptedClient& start_script(const std::vector<std::string>& messages) {
    SimulatedHost& host =
        cluster_.add_host("script:" + std::to_string(++script_count_), Role::player);
    host.start([=](Environment& environment) {
      return std::make_unique<ScriptedClient>(environment, messages);
    });
    cluster_.run_for(10ms);
    return *host.get_process<ScriptedClient>();
  }

 private:
  int script_count_ = 0;
};

}  // namespace nimbara
