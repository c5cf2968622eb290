// Only a valid proof resumes a session, and it has the rights of its login.
#include "gateway/connection/session_proof.h"

#include <jwt/jwt.hpp>

#include "tests/unit/gateway/district_fixture.h"
#include "tests/unit/gateway/scripted_client.h"

namespace nimbara {
namespace {

using Close = proto::FromGateway::Close;

class SessionProofTest : public ScriptedClientFixture {
 protected:
  SessionProofTest() {
    add_gateway();
    character_ = get_log().add_account("ada", make_pose(0, 0));
    cluster_.run_for(200ms);
  }

  proto::SessionProof log_in_with_token(const std::string& token) {
    wait_for_login(start_player({.token = token}));
    const proto::InputState& input = get_log().get_object(character_).data->input();
    proto::SessionProof proof;
    proof.set_login_epoch(input.login_epoch());
    proof.set_login_nonce(input.login_nonce());
    return proof;
  }

  std::string make_standby_hello(const std::string& token, const proto::SessionProof& proof) {
    proto::ToGateway message = make_hello("ada");
    message.mutable_hello()->set_token(token);
    *message.mutable_hello()->mutable_session() = proof;
    return message.SerializeAsString();
  }

  ObjectId character_{};
};

TEST_F(SessionProofTest, ResumedSessionHasTheRightsOfItsLogin) {
  proto::ToGateway activation;
  activation.mutable_activate();
  proto::ToGateway action;
  for (const bool is_login_privileged : {false, true}) {
    const proto::SessionProof proof = log_in_with_token(make_token("ada", 1h, is_login_privileged));
    action.mutable_action()->set_sequence(action.action().sequence() + 1);
    get_log().received_inputs.clear();
    start_script({make_standby_hello(make_token("ada", -1s, !is_login_privileged), proof),
                  activation.SerializeAsString(), action.SerializeAsString()});
    cluster_.run_for(200ms);
    const auto input = std::ranges::find_if(get_log().received_inputs, &proto::Input::has_action);
    ASSERT_NE(input, get_log().received_inputs.end());
    EXPECT_EQ(input->action().is_privileged(), is_login_privileged);
  }
}

TEST_F(SessionProofTest, TokenWithStartTimeSurvivesAGatewayCrash) {
  add_gateway();
  jwt::jwt_object token{jwt::params::algorithm("HS256"), jwt::params::secret(secret)};
  const WallTime now = log_host_.get_wall_time();
  token.add_claim("sub", "ada").add_claim("nbf", now).add_claim("exp", now + 1h);
  const Player& player = start_player({.token = token.signature()});
  cluster_.run_for(1s);
  get_active_gateway(player).kill();
  player.post_command([](Client& client) { client.send_action({}); });
  cluster_.run_for(1s);
  EXPECT_EQ(player.get_end_reason(), SessionEndReason::none);
  EXPECT_EQ(player.result_sequences.size(), 1U);
}

TEST_F(SessionProofTest, RefusesAnExpiredTokenWithAnyAlteredField) {
  const proto::SessionProof proof = log_in_with_token(make_token("ada"));
  EXPECT_TRUE(start_script({make_standby_hello(make_token("ada", -1s), proof)})
                  .last_message.has_heartbeat());
  std::vector<proto::SessionProof> altered_proofs(4, proof);
  altered_proofs[0].set_login_epoch(proof.login_epoch() + 1);
  altered_proofs[1].set_login_nonce(proof.login_nonce() ^ 2U);
  altered_proofs[2].set_login_nonce(proof.login_nonce() ^ (std::uint64_t{3} << 62U));
  altered_proofs[3].set_character(7);
  std::vector<std::string> hellos{make_standby_hello(make_token("bob", -1s), proof)};
  for (const proto::SessionProof& altered : altered_proofs)
    hellos.push_back(make_standby_hello(make_token("ada", -1s), altered));
  for (const std::string& hello : hellos)
    EXPECT_EQ(start_script({hello}).last_message.close().reason(), Close::REASON_TOKEN_REJECTED);
}

TEST_F(SessionProofTest, CurrentTokenActivatesNoProofOfAnotherLogin) {
  const proto::SessionProof proof = log_in_with_token(make_token("ada"));
  log_in("bob");
  std::vector<std::pair<std::string, proto::SessionProof>> cases(4, {"ada", proof});
  cases[0].first = "bob";
  cases[1].second.set_login_epoch(proof.login_epoch() + 1);
  cases[2].second.set_login_nonce(proof.login_nonce() ^ 2U);
  cases[3].second.set_login_nonce(proof.login_nonce() ^ (std::uint64_t{3} << 62U));
  proto::ToGateway activation;
  activation.mutable_activate();
  for (const auto& [account, altered] : cases) {
    const ScriptedClient& client = start_script(
        {make_standby_hello(make_token(account), altered), activation.SerializeAsString()});
    cluster_.run_for(300ms);
    EXPECT_EQ(client.last_message.close().reason(), Close::REASON_TOKEN_REJECTED);
    EXPECT_EQ(client.frame_count, 0);
  }
}

TEST_F(SessionProofTest, EndedSessionHoldsFewConnectionsAndDisplacesNoLaterOne) {
  const proto::SessionProof ended_proof = log_in_with_token(make_token("ada"));
  const Player& player = start_player({.token = make_token("ada")});
  wait_for_login(player);
  const std::size_t event_count = player.events.size();
  std::vector<const ScriptedClient*> standbys(50);
  for (const ScriptedClient*& standby : standbys)
    standby = &start_script({make_standby_hello(make_token("ada", -1s), ended_proof)});
  EXPECT_EQ(std::ranges::count(standbys, false, &ScriptedClient::is_disconnected), 7);
  EXPECT_EQ(player.events.size(), event_count);
}

TEST_F(SessionProofTest, UnsignedProofOfTheSavedLoginResumesWithACurrentToken) {
  proto::SessionProof proof = log_in_with_token(make_token("ada"));
  proof.set_login_nonce(7);
  get_log().edit_object(character_, [](Object& /*object*/, proto::ObjectData& data) {
    data.mutable_input()->set_login_nonce(7);
  });
  cluster_.run_for(200ms);
  proto::ToGateway activation;
  activation.mutable_activate();
  const ScriptedClient& client =
      start_script({make_standby_hello(make_token("ada"), proof), activation.SerializeAsString()});
  cluster_.run_for(300ms);
  EXPECT_GT(client.frame_count, 0);
}

using ClaimedCharacterTest = DistrictFixture;

// LogMonitor probes the leader with these ids, and a topic that a session holds is always ready.
TEST_F(ClaimedCharacterTest, DoesNotHideASilentLeader) {
  const SimulatedHost& gateway_host = add_gateway();
  cluster_.run_for(2s);
  proto::ToGateway activation;
  activation.mutable_activate();
  const auto connect = [&](const proto::SessionProof& proof, bool is_active) -> ScriptedClient& {
    proto::ToGateway hello;
    hello.mutable_hello()->set_protocol_version(client_protocol_version);
    hello.mutable_hello()->set_token(make_token("ada"));
    *hello.mutable_hello()->mutable_session() = proof;
    std::vector<std::string> messages{hello.SerializeAsString()};
    if (is_active) messages.push_back(activation.SerializeAsString());
    SimulatedHost& host =
        cluster_.add_host("script:" + std::to_string(proof.character()), Role::player);
    host.start([=](Environment& environment) {
      return std::make_unique<ScriptedClient>(environment, messages);
    });
    cluster_.run_for(200ms);
    return *host.get_process<ScriptedClient>();
  };
  for (const std::uint64_t id : {UINT64_MAX, UINT64_MAX - 1}) {
    proto::SessionProof proof;
    proof.set_character(id);
    connect(proof, /*is_active=*/true);
  }
  cluster_.get_network().block(log_host_, gateway_host);
  cluster_.run_for(500ms);
  const ScriptedClient& standby =
      connect(gateway::sign_session_proof({"ada"}, {}, 1, 0, secret), /*is_active=*/false);
  EXPECT_GT(standby.last_message.heartbeat().log_silence_ms(), 300U);
}

}  // namespace
}  // namespace nimbara
