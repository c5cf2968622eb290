#include <gtest/gtest.h>

#include "simulator/simulated_cluster.h"
#include "switch_policy.h"

namespace nimbara::sdk {
namespace {

TEST(GatewayConnectionTest, DeactivationWhileDiallingDiscardsNoLaterMessage) {
  SimulatedCluster cluster(1);
  GatewayConnection connection(cluster.add_host("player", Role::player), "ws://gateway:1");
  connection.send_deactivation();
  connection.mark_connected();

  proto::FromGateway frame;
  frame.mutable_frame()->set_index(7);
  proto::FromGateway message;
  EXPECT_EQ(connection.read_message(frame.SerializeAsString(), message),
            GatewayConnection::ReadStatus::complete);
}

TEST(GatewayChooserTest, FollowsLoopbackAdviceOnlyWithLoopbackGateway) {
  SimulatedCluster cluster(1);
  SimulatedHost& host = cluster.add_host("player", Role::player);
  proto::FromGateway::Advice advice;
  for (const char* address :
       {"ws://127.0.0.1:1", "ws://localhost:2", "ws://[::1]:3", "ws://edge:4"}) {
    advice.add_addresses(address);
  }
  const auto find_advised_gateway = [&](const std::vector<std::string>& configured_addresses) {
    GatewayChooser chooser(host, configured_addresses);
    chooser.install_advice(advice);
    return chooser.find_advised_gateway("");
  };
  EXPECT_EQ(find_advised_gateway({"ws://proxy:1"}), "ws://edge:4");
  EXPECT_EQ(find_advised_gateway({"ws://localhost:2"}), "ws://127.0.0.1:1");
}

TEST(GatewayChooserTest, DefaultPortAndLetterCaseNameNoOtherGateway) {
  SimulatedCluster cluster(1);
  const std::vector<std::string> addresses{"wss://East.invalid", "wss://west.invalid/"};
  GatewayChooser chooser(cluster.add_host("player", Role::player), addresses);
  proto::FromGateway::Advice advice;
  advice.add_addresses("wss://east.invalid:443");
  advice.add_addresses("wss://west.invalid:443");
  chooser.install_advice(advice);
  EXPECT_EQ(chooser.find_advised_gateway(addresses[0]), addresses[1]);
  EXPECT_EQ(chooser.choose_other_address(addresses), std::nullopt);
}

// The active connection is silent from the start.
class SilenceTest : public testing::Test {
 protected:
  // Returns how long after the standby's answer the client would switch.
  Duration answer_probe(Duration round_trip) {
    standby_.mark_connected();
    receive_heartbeat();
    cluster_.run_for(260ms);
    EXPECT_EQ(policy_.probe_standby(active_, standby_, 0, host_.get_time()), Instant::max());
    cluster_.run_for(round_trip);
    receive_heartbeat();
    return policy_.probe_standby(active_, standby_, 0, host_.get_time()) - host_.get_time();
  }

  void receive_heartbeat() {
    proto::FromGateway message;
    message.mutable_heartbeat()->set_is_log_stable(true);
    std::ignore = standby_.read_message(message.SerializeAsString(), message);
    policy_.record_heartbeat(message.heartbeat(), standby_, active_, 0);
  }

  SimulatedCluster cluster_{1};
  SimulatedHost& host_ = cluster_.add_host("player", Role::player);
  std::vector<std::string> addresses_{"ws://gateway:1", "ws://gateway:2"};
  GatewayChooser chooser_{host_, addresses_};
  SwitchPolicy policy_{host_, chooser_, /*silence_timeout=*/290ms};
  GatewayConnection active_{host_, addresses_[0]};
  GatewayConnection standby_{host_, addresses_[1]};
};

TEST_F(SilenceTest, PromptAnswerOfStandbyEndsWithinTheTimeout) {
  EXPECT_EQ(answer_probe(0ms), 30ms);
}

TEST_F(SilenceTest, SlowReaderWaitsAsLongAgainAsTheStandbyTook) {
  EXPECT_EQ(answer_probe(600ms), 630ms);
}

}  // namespace
}  // namespace nimbara::sdk
