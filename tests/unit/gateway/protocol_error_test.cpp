#include "gateway/connection/session_proof.h"
#include "tests/unit/gateway/scripted_client.h"

namespace nimbara {
namespace {

using testing::HasSubstr;
using Close = proto::FromGateway::Close;

class ProtocolErrorTest : public ScriptedClientFixture {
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

  const ScriptedClient& run_script(const std::vector<std::string>& messages) {
    const ScriptedClient& client = start_script(messages);
    cluster_.run_for(5'990ms);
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
                        "protocol_version is 99; the gateway supports 3");
}

TEST_F(ProtocolErrorTest, ClosesOnDeactivateBeforeLogin) {
  proto::ToGateway message;
  message.mutable_deactivate();
  expect_protocol_error({make_hello("bob").SerializeAsString(), message.SerializeAsString()},
                        "deactivate precedes");
}

TEST_F(ProtocolErrorTest, ClosesAboveDeactivationRate) {
  proto::ToGateway hello = make_hello("bob");
  *hello.mutable_hello()->mutable_session() =
      gateway::sign_session_proof({"bob"}, {}, 1, 0, secret);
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

TEST_F(ProtocolErrorTest, ClosesOnOversizedAnimationState) {
  proto::ToGateway message;
  message.mutable_move()->set_sequence(1);
  message.mutable_move()->mutable_posture()->set_animation_state(std::string(17, 'x'));
  expect_protocol_error({make_hello("bob").SerializeAsString(), message.SerializeAsString()},
                        "animation_state of move 1 has 17 bytes");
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
