// What a client can cause with the times of its acknowledgements.
#include "gateway/connection/session_proof.h"
#include "tests/unit/gateway/scripted_client.h"

namespace nimbara {
namespace {

using AcknowledgementTest = ScriptedClientFixture;

TEST_F(AcknowledgementTest, ConnectionsOfOneAccountMoveNoOtherClient) {
  add_gateway({.max_account_connection_count = 100});
  add_gateway();
  for (int index = 0; index < 20; ++index) log_in(std::to_string(index));
  proto::ToGateway hello = make_hello("bob");
  *hello.mutable_hello()->mutable_session() =
      gateway::sign_session_proof({"bob"}, {}, 1, 0, secret);
  std::vector<const ScriptedClient*> standbys(100);
  std::ranges::generate(standbys, [&] { return &start_script({hello.SerializeAsString()}); });
  for (int slot = 0; slot < 120; ++slot) {
    // Each acknowledgement is a slot late, and only every tenth says so.
    for (const ScriptedClient* standby : standbys) standby->send_ping(slot % 10 == 0 ? 50 : 0);
    cluster_.run_for(fake_slot_duration);
    ASSERT_TRUE(standbys.front()->last_message.has_heartbeat());
    ASSERT_FALSE(standbys.front()->last_message.heartbeat().is_slow()) << slot;
  }
  for (const Player& player : players_) {
    EXPECT_EQ(player.count_events(ConnectionEvent::Type::switched), 0U);
  }
}

TEST_F(AcknowledgementTest, RedundancyKeyServesOneConnectionOfItsAccount) {
  add_gateway();
  get_log().add_account("bob", make_pose(0, 0));
  const ScriptedClient& active = start_script({make_hello("bob").SerializeAsString()});
  for (int index = 0; index < 10; ++index) {
    cluster_.run_for(index % 2 == 0 ? 150ms : 600ms);
    active.send_ping(0);
  }
  ASSERT_NE(active.redundancy_key, 0U);
  const auto is_accepted = [&](const std::string& account, std::uint64_t key) {
    proto::ToGateway hello = make_hello(account);
    hello.mutable_hello()->set_redundancy_key(key);
    const ScriptedClient& client = start_script({hello.SerializeAsString()});
    cluster_.run_for(100ms);
    return !client.is_disconnected;
  };
  EXPECT_FALSE(is_accepted("carol", active.redundancy_key));
  EXPECT_FALSE(is_accepted("bob", active.redundancy_key + 2));
  EXPECT_TRUE(is_accepted("bob", active.redundancy_key));
  EXPECT_FALSE(is_accepted("bob", active.redundancy_key));
  EXPECT_FALSE(active.is_disconnected);
}

}  // namespace
}  // namespace nimbara
