#include "protocol/client.pb.h"
#include "protocol/client_rows.h"
#include "tests/gateway/gateway_fixture.h"

namespace nimbara {
namespace {

using testing::HasSubstr;
using Close = proto::FromGateway::Close;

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
  }
  void handle_disconnect(ConnectionId /*connection*/) override { is_disconnected = true; }
  Instant poll() override { return Instant::max(); }
  void request_shutdown() override {}
  [[nodiscard]] bool is_finished() const override { return false; }

  Environment& environment;
  std::vector<std::string> messages;
  ConnectionId connection;
  proto::FromGateway last_message;
  int frame_count = 0;
  bool is_disconnected = false;
};

class ProtocolErrorTest : public GatewayFixture {
 protected:
  void SetUp() override {
    add_gateway({.max_connection_count = 2});
    log_in("ada");
    get_log().add_account("bob", make_pose(0, 0));
  }

  // The session of "ada" must survive every script.
  void TearDown() override {
    EXPECT_EQ(players_.front().events.size(), 1U);
    EXPECT_TRUE(players_.front().get_client().is_logged_in());
  }

  proto::ToGateway make_hello(const std::string& account) {
    proto::ToGateway message;
    message.mutable_hello()->set_protocol_version(client_protocol_version);
    message.mutable_hello()->set_token(make_token(account));
    return message;
  }

  const ScriptedClient& run_script(const std::vector<std::string>& messages) {
    SimulatedHost& host = cluster_.add_host("script:1", Role::player);
    host.start([=](Environment& environment) {
      return std::make_unique<ScriptedClient>(environment, messages);
    });
    cluster_.run_for(6s);
    const ScriptedClient& client = *host.get_process<ScriptedClient>();
    EXPECT_TRUE(client.is_disconnected);
    return client;
  }

  void expect_protocol_error(const std::vector<std::string>& messages, const std::string& detail) {
    const Close& close = run_script(messages).last_message.close();
    EXPECT_EQ(close.reason(), Close::REASON_PROTOCOL_ERROR);
    EXPECT_THAT(close.detail(), HasSubstr(detail));
  }
};

TEST_F(ProtocolErrorTest, ClosesOnMalformedMessage) {
  expect_protocol_error({"\xFF\xFF"}, "not a valid ToGateway");
}

TEST_F(ProtocolErrorTest, ClosesOnInputBeforeHello) {
  proto::ToGateway message;
  message.mutable_move()->set_sequence(1);
  expect_protocol_error({message.SerializeAsString()}, "not a hello");
}

TEST_F(ProtocolErrorTest, ClosesOnOtherVersion) {
  proto::ToGateway hello = make_hello("bob");
  hello.mutable_hello()->set_protocol_version(99);
  expect_protocol_error({hello.SerializeAsString()},
                        "protocol_version is 99; the gateway supports 2");
}

TEST_F(ProtocolErrorTest, ClosesOnDeactivateBeforeLogin) {
  proto::ToGateway message;
  message.mutable_deactivate();
  expect_protocol_error({make_hello("bob").SerializeAsString(), message.SerializeAsString()},
                        "deactivate precedes");
}

TEST_F(ProtocolErrorTest, ClosesAboveDeactivationRate) {
  proto::ToGateway hello = make_hello("bob");
  hello.mutable_hello()->mutable_session()->set_login_epoch(1);
  std::vector<std::string> messages{hello.SerializeAsString()};
  for (int index = 0; index < 5; ++index) {
    proto::ToGateway message;
    message.mutable_activate();
    messages.push_back(message.SerializeAsString());
    message.mutable_deactivate();
    messages.push_back(message.SerializeAsString());
  }
  expect_protocol_error(messages, "more than 1 deactivate per second");
}

TEST_F(ProtocolErrorTest, ClosesOnActionBeyondWindow) {
  proto::ToGateway message;
  message.mutable_action()->set_sequence(65);
  expect_protocol_error({make_hello("bob").SerializeAsString(), message.SerializeAsString()},
                        "action 65 is more than 64");
}

TEST_F(ProtocolErrorTest, ClosesOnOversizedAction) {
  proto::ToGateway message;
  message.mutable_action()->set_sequence(1);
  message.mutable_action()->set_action(std::string(20'000, 'x'));
  expect_protocol_error({make_hello("bob").SerializeAsString(), message.SerializeAsString()},
                        "20000 bytes");
}

TEST_F(ProtocolErrorTest, ClosesAboveMessageRate) {
  proto::ToGateway ping;
  ping.mutable_ping();
  std::vector<std::string> messages(5'000, ping.SerializeAsString());
  messages.front() = make_hello("bob").SerializeAsString();
  expect_protocol_error(messages, "messages per second");
}

TEST_F(ProtocolErrorTest, ClosesWithoutHello) {
  EXPECT_THAT(run_script({}).last_message.close().detail(), HasSubstr("no hello"));
}

TEST_F(ProtocolErrorTest, ClosesAboveConnectionLimit) {
  log_in("carol");
  EXPECT_THAT(run_script({}).last_message.close().detail(), HasSubstr("limit of 2 connections"));
}

TEST_F(ProtocolErrorTest, RefusesResumptionWithWrongNonce) {
  proto::ToGateway hello = make_hello("ada");
  hello.mutable_hello()->mutable_session()->set_login_epoch(1);
  hello.mutable_hello()->mutable_session()->set_login_nonce(2);
  proto::ToGateway activate;
  activate.mutable_activate();
  proto::ToGateway move;
  move.mutable_move()->set_sequence(1);
  const ScriptedClient& client = run_script(
      {hello.SerializeAsString(), activate.SerializeAsString(), move.SerializeAsString()});
  EXPECT_EQ(client.last_message.close().reason(), Close::REASON_TOKEN_REJECTED);
  EXPECT_EQ(client.frame_count, 0);
  EXPECT_TRUE(std::ranges::none_of(get_log().received_inputs, &proto::Input::has_move));
}

}  // namespace
}  // namespace nimbara
