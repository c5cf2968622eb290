// A server that computes, receives or sends for long is kept, and a paused or hung one is replaced.
#include <gtest/gtest-spi.h>

#include "tests/simulator/scripted_city.h"
#include "tests/unit/script/test_content.h"

namespace nimbara {
namespace {

constexpr auto read_script =
    "nimbara.define_action('read', function(_, target) return target.balance end)";

proto::Action make_read_action(ObjectId target) {
  return script::make_script_action("read", {}, fmt::format("object: {}", to_number(target)));
}

class LongWorkTest : public testing::Test {
 protected:
  void start_city(const CityOptions& options = {}) {
    city_ = std::make_unique<ScriptedCity>(/*seed=*/1, world_, std::vector{alice_, bob_}, options);
    city_->cluster.run_for(6s);
    initial_last_session_ = city_->get_authority().get_metadata().last_session;
  }

  // Adds `byte_count` bytes of public state to each container.
  void enlarge_containers(std::size_t byte_count) {
    proto::PublicState state;
    state.add_fields()->mutable_value()->set_text(std::string(byte_count, 'x'));
    for (proto::Object& object : *world_.mutable_objects()) {
      if (object.data().kind() == proto::KIND_CONTAINER)
        object.mutable_data()->set_public_state(state.SerializeAsString());
    }
  }

  void set_script(const std::string& source) {
    world_.mutable_definition()->set_content(script::make_content(source).SerializeAsString());
  }

  void limit_node_downlinks(double bytes_per_second) {
    for (SimulatedHost* node : city_->nodes) node->downlink_bytes_per_second = bytes_per_second;
  }

  // Returns the time until Alice has the result.
  Duration measure_action(const proto::Action& action, Duration timeout = 10s) {
    const Instant start_time = city_->cluster.get_scheduler().get_time();
    const SimulatedCity::Player& player = city_->players[0];
    const std::uint64_t sequence = city_->send_action(player, action);
    city_->wait_until(
        "the result", [&] { return player.get_process().find_result(sequence).has_value(); },
        timeout);
    EXPECT_EQ(player.get_process().find_result(sequence), proto::RESULT_OK);
    return city_->cluster.get_scheduler().get_time() - start_time;
  }

  Duration measure_payment() {
    return measure_action(make_action(bob_, "remote_pay { amount: 1 }"));
  }

  void start_takeover_behind_handoffs() {
    enlarge_containers(16'000);
    set_script(read_script);
    start_city({.node_count = 1});
    city_->add_node().downlink_bytes_per_second = 120'000;
    city_->cluster.run_for(1'500ms);
    ASSERT_EQ(city_->find_owner(alice_), city_->nodes[0]);
    city_->nodes[0]->kill();
  }

  [[nodiscard]] std::vector<ObjectId> list_containers() const {
    std::vector<ObjectId> ids;
    for (const proto::Object& object : world_.objects()) {
      if (object.data().kind() == proto::KIND_CONTAINER) ids.push_back(ObjectId{object.id()});
    }
    return ids;
  }

  static void start_long_call(SimulatedHost& host, Duration duration) {
    host.post([&host, duration] { host.consume_cpu(duration); });
  }

  void occupy_owner(Duration duration) { start_long_call(*city_->find_owner(alice_), duration); }

  [[nodiscard]] Term get_term() {
    return city_->replicas[0].find_process()->get_raft_status().term;
  }

  // Each takeover of a running node opens one.
  [[nodiscard]] std::uint32_t count_new_sessions() {
    city_->cluster.run_for(5s);
    return to_number(city_->get_authority().get_metadata().last_session) -
           to_number(initial_last_session_);
  }

  WorldBuilder builder_ = make_uniform_world();
  const ObjectId alice_ = builder_.add_character(make_pose(50, 50), 1'000);
  const ObjectId bob_ = builder_.add_character(make_pose(52, 50), 1'000);
  proto::CreateWorld world_ = builder_.get_world();
  std::unique_ptr<ScriptedCity> city_;
  SessionId initial_last_session_{};
};

TEST_F(LongWorkTest, NodeInALongCallKeepsItsSession) {
  start_city();
  occupy_owner(2'500ms);
  EXPECT_LT(measure_payment(), 3s);
  EXPECT_EQ(count_new_sessions(), 0U);
  city_->expect_no_violations();
}

TEST_F(LongWorkTest, LongCallDoesNotDelayTheDetectionOfALaterPause) {
  start_city();
  occupy_owner(2s);
  city_->cluster.run_for(3s);
  city_->find_owner(alice_)->pause();
  EXPECT_LT(measure_payment(), 500ms);
}

TEST_F(LongWorkTest, HungNodeAndItsHungSuccessorAreReplacedWithinFiveSeconds) {
  start_city();
  for (int hang_count = 0; hang_count < 2; ++hang_count) {
    occupy_owner(60s);
    EXPECT_LT(measure_payment(), 4'500ms);
  }
}

// Expected to fail: a known issue of README.md. A simulated call counts as one that allocates.
TEST_F(LongWorkTest, KnownDefectThirdNodeInAnAllocatingLoopExceedsFiveSeconds) {
  start_city({.node_count = 4});
  Duration last_wait{};
  for (int hang_count = 0; hang_count < 3; ++hang_count) {
    occupy_owner(60s);
    last_wait = measure_payment();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(last_wait, 5s), "last_wait");
}

TEST_F(LongWorkTest, ActionAboveTheBusyTimeoutFinishesOnALaterOwner) {
  set_script("nimbara.define_action('count', function() for _ = 1, 60000 do end end)");
  start_city();
  for (SimulatedHost* node : city_->nodes) node->script_instruction_duration = 100us;
  // The owners have 3, 4 and 8 s for about 6 s of work.
  EXPECT_GT(measure_action(script::make_script_action("count"), 16s), 12s);
  EXPECT_EQ(count_new_sessions(), 2U);

  city_->cluster.run_for(6s);
  occupy_owner(60s);
  EXPECT_LT(measure_payment(), 3'500ms);
}

TEST_F(LongWorkTest, LongCallsOfTheLeaderAndThenOfItsFollowersCauseNoElection) {
  start_city();
  const Term initial_term = get_term();
  const SimulatedCity::Replica* leader = city_->find_leader();
  start_long_call(*leader->host, 1'500ms);
  EXPECT_LT(measure_payment(), 2s);
  for (const SimulatedCity::Replica& replica : city_->replicas) {
    if (&replica != leader) start_long_call(*replica.host, 1'500ms);
  }
  EXPECT_LT(measure_payment(), 2s);
  EXPECT_EQ(count_new_sessions(), 0U);
  EXPECT_EQ(get_term(), initial_term);
}

TEST_F(LongWorkTest, HungLeaderIsReplacedWithinFiveSeconds) {
  start_city();
  start_long_call(*city_->find_leader()->host, 60s);
  EXPECT_LT(measure_payment(), 4s);
}

TEST_F(LongWorkTest, SuccessorOnASlowLinkReceivesItsWholeGrant) {
  enlarge_containers(8'000);
  start_city();
  limit_node_downlinks(250'000);
  city_->find_owner(alice_)->kill();
  EXPECT_LT(measure_payment(), 5s);
  EXPECT_EQ(count_new_sessions(), 0U);
}

// A successor needs over 15 s. The first may be replaced, since the other is not known to be slow.
TEST_F(LongWorkTest, InputsDoNotWaitBehindTheGrantsOfTwoSlowSuccessors) {
  enlarge_containers(16'000);
  start_city();
  limit_node_downlinks(60'000);
  city_->find_owner(alice_)->kill();
  for (int payment_count = 0; payment_count < 20; ++payment_count) EXPECT_LT(measure_payment(), 5s);
  EXPECT_LE(count_new_sessions(), 1U);
}

// A node that gets no grant never shows that its link is slow.
TEST_F(LongWorkTest, SlowLinksOfAllNodesCauseAtMostTwoReplacements) {
  enlarge_containers(16'000);
  start_city({.node_count = 6});
  limit_node_downlinks(60'000);
  city_->find_owner(alice_)->kill();
  city_->cluster.run_for(40s);
  EXPECT_LE(count_new_sessions(), 2U);
}

// The successor needs about 8 s for its grant, and the characters have the highest ids.
TEST_F(LongWorkTest, PlayersOfALargeTakeoverDoNotWaitForItsOtherObjects) {
  enlarge_containers(16'000);
  start_city({.node_count = 2});
  limit_node_downlinks(250'000);
  city_->find_owner(alice_)->kill();
  for (int payment_count = 0; payment_count < 5; ++payment_count) EXPECT_LT(measure_payment(), 5s);
}

TEST_F(LongWorkTest, NewLeaderDoesNotRepeatThePlayersOfAnIncompleteGrant) {
  enlarge_containers(16'000);
  start_city({.node_count = 2});
  limit_node_downlinks(1'000'000);
  city_->find_owner(alice_)->kill();
  EXPECT_LT(measure_payment(), 1'200ms);
  city_->find_leader()->host->request_shutdown();
  EXPECT_LT(measure_payment(), 5s);
  EXPECT_EQ(count_new_sessions(), 0U);
  EXPECT_EQ(city_->get_object(bob_).data->balance(), 1'002);
}

// The node needs over 10 s for the handoffs of its join.
TEST_F(LongWorkTest, PlayersOfATakeoverDoNotWaitForEarlierHandoffs) {
  start_takeover_behind_handoffs();
  for (int payment_count = 0; payment_count < 3; ++payment_count) EXPECT_LT(measure_payment(), 5s);
}

TEST_F(LongWorkTest, NewLeaderRepeatsExactlyTheUnsentGroupsOfSeveralRecords) {
  start_takeover_behind_handoffs();
  for (int leader_change_count = 0; leader_change_count < 2; ++leader_change_count) {
    EXPECT_LT(measure_payment(), 5s);
    SimulatedHost& leader = *city_->find_leader()->host;
    leader.kill();
    EXPECT_LT(measure_payment(), 5s);
    leader.restart();
  }
  limit_node_downlinks(1e9);
  EXPECT_EQ(count_new_sessions(), 1U);
  EXPECT_EQ(city_->get_object(bob_).data->balance(), 1'004);
  for (const ObjectId id : list_containers()) measure_action(make_read_action(id));
}

// The successor needs about 8 s for its grant.
TEST_F(LongWorkTest, ActionDoesNotWaitForTheGrantsAheadOfItsTarget) {
  enlarge_containers(16'000);
  set_script(read_script);
  start_city({.node_count = 2});
  std::vector<ObjectId> ids = list_containers();
  std::erase_if(ids,
                [&](ObjectId id) { return city_->find_owner(id) != city_->find_owner(alice_); });
  limit_node_downlinks(250'000);
  city_->find_owner(alice_)->kill();
  EXPECT_LT(measure_action(make_read_action(std::ranges::max(ids))), 5s);
}

TEST_F(LongWorkTest, OneNodeOnASlowLinkIsReplacedWithinFiveSecondsEachTimeItJoins) {
  enlarge_containers(8'000);
  start_city({.node_count = 2});
  SimulatedHost& slow_node = *city_->find_owner(alice_);
  slow_node.kill();
  slow_node.downlink_bytes_per_second = 120'000;
  slow_node.restart();
  for (int payment_count = 0; payment_count < 40; ++payment_count) {
    EXPECT_LT(measure_payment(), 5s);
    city_->cluster.run_for(500ms);
  }
  EXPECT_GT(count_new_sessions(), 3U);
}

TEST_F(LongWorkTest, NodeThatSendsALargeRecordKeepsItsSession) {
  set_script(R"(nimbara.define_action('open_accounts', function()
    for _ = 1, 1000 do nimbara.create_object('account') end
  end))");
  start_city();
  city_->find_leader()->host->downlink_bytes_per_second = 30'000;
  EXPECT_GT(measure_action(script::make_script_action("open_accounts")), 500ms);
  EXPECT_EQ(count_new_sessions(), 0U);
}

TEST_F(LongWorkTest, NewLeaderDoesNotResendTheDefinition) {
  set_script("--" + std::string(600'000, 'x'));
  start_city();
  limit_node_downlinks(100'000);
  city_->find_leader()->host->request_shutdown();
  EXPECT_LT(measure_payment(), 1s);
  EXPECT_LT(measure_payment(), 1s);
  EXPECT_EQ(count_new_sessions(), 0U);
}

TEST_F(LongWorkTest, NewNodeOnASlowLinkReceivesTheDefinitionInOneSession) {
  set_script("--" + std::string(600'000, 'x'));
  start_city();
  city_->add_node().downlink_bytes_per_second = 100'000;
  city_->cluster.run_for(5s);
  EXPECT_EQ(count_new_sessions(), 1U);
  EXPECT_EQ(city_->get_authority().get_metadata().map.partitions_size(), 4);
}

TEST_F(LongWorkTest, DrainingNodesServeOnAfterATimeout) {
  start_city({.node_count = 1});
  SimulatedHost& node = *city_->nodes[0];
  node.request_shutdown();
  for (const Duration outage_duration : {700ms, 5'000ms}) {
    city_->cluster.run_for(1s);
    city_->cluster.get_network().isolate(node);
    city_->cluster.run_for(outage_duration);
    city_->cluster.get_network().heal();
    EXPECT_LT(measure_payment(), 5s);
  }
  city_->add_node();
  city_->wait_until(
      "the end of the drain", [&] { return !node.is_running(); }, 3s);
  city_->expect_no_violations();
}

TEST_F(LongWorkTest, NodeReplacesASessionBeforeItsIdsRunOut) {
  start_city({.node_count = 1, .max_session_id_count = 10});
  for (int payment_count = 0; payment_count < 25; ++payment_count) EXPECT_LT(measure_payment(), 1s);
  EXPECT_EQ(count_new_sessions(), 2U);
  EXPECT_EQ(city_->get_object(bob_).data->balance(), 1'025);
  city_->expect_no_violations();
}

}  // namespace
}  // namespace nimbara
