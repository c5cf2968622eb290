// A server that gets too little CPU time for its work gives its role to a peer that gets enough.
#include "tests/simulator/scripted_city.h"
#include "tests/support/log_capture.h"

namespace nimbara {
namespace {

struct Starvation {
  const char* name;
  double cpu_share;
  Duration call_duration;  // Each call handles the backlog of the previous one.

  friend std::ostream& operator<<(std::ostream& stream, const Starvation& starvation) {
    return stream << starvation.name;
  }
};

class StarvationTest : public testing::TestWithParam<Starvation> {
 protected:
  StarvationTest() { city_.cluster.run_for(6s); }

  [[nodiscard]] Instant get_time() { return city_.cluster.get_scheduler().get_time(); }

  // The calls of `host` are long while `has_work` returns true.
  void schedule_calls(SimulatedHost& host, const std::function<bool()>& has_work) {
    const bool is_busy = has_work();
    const Duration cpu_time =
        from_seconds(to_seconds(GetParam().call_duration) * GetParam().cpu_share);
    if (is_busy) host.post([&host, cpu_time] { host.consume_cpu(cpu_time); });
    city_.cluster.get_scheduler().schedule(get_time() + (is_busy ? GetParam().call_duration : 50ms),
                                           [=, this, &host] { schedule_calls(host, has_work); });
  }

  void starve_replica(const SimulatedCity::Replica& replica) {
    replica.host->cpu_share = GetParam().cpu_share;
    schedule_calls(*replica.host, [&replica] { return is_leading(replica); });
  }

  void starve_node(SimulatedHost& node) {
    node.cpu_share = GetParam().cpu_share;
    schedule_calls(node, [this, &node] { return has_partition(node); });
  }

  // As on a machine whose CPU quota suffices only while the process has no work.
  void starve_during_work(SimulatedHost& host, const std::function<bool()>& has_work) {
    schedule_calls(host, [&host, has_work] {
      host.cpu_share = has_work() ? GetParam().cpu_share : 1;
      return has_work();
    });
  }

  [[nodiscard]] static bool is_leading(const SimulatedCity::Replica& replica) {
    return replica.find_process()->get_raft_status().is_leader;
  }
  [[nodiscard]] const ShardMetadata& get_metadata() {
    return city_.replicas[0].find_process()->get_authority().get_metadata();
  }
  [[nodiscard]] bool has_partition(const SimulatedHost& node) {
    return std::ranges::any_of(get_metadata().map.partitions(), [&](const auto& partition) {
      return get_metadata().sessions.at(SessionId{partition.session()}).node_name() ==
             node.get_address();
    });
  }
  [[nodiscard]] std::uint64_t get_term() {
    return to_number(city_.replicas[0].find_process()->get_raft_status().term);
  }
  [[nodiscard]] std::uint32_t get_last_session() { return to_number(get_metadata().last_session); }

  // Returns the longest wait of consecutive payments, in seconds.
  double measure_longest_wait_s(Duration duration) {
    const SimulatedCity::Player& player = city_.players[0];
    Duration longest_wait{};
    for (const Instant end_time = get_time() + duration; get_time() < end_time;) {
      const Instant start_time = get_time();
      const std::uint64_t sequence =
          city_.send_action(player, make_action(bob_, "remote_pay { amount: 1 }"));
      city_.wait_until(
          "the result", [&] { return player.get_process().find_result(sequence).has_value(); },
          30s);
      longest_wait = std::max(longest_wait, get_time() - start_time);
      city_.cluster.run_for(200ms);
    }
    return to_seconds(longest_wait);
  }

  void expect_recovery_within_five_seconds() {
    city_.cluster.run_for(4'800ms);
    EXPECT_LT(measure_longest_wait_s(10s), 0.2);
  }

  WorldBuilder builder_ = make_uniform_world();
  const ObjectId alice_ = builder_.add_character(make_pose(50, 50), 1'000);
  const ObjectId bob_ = builder_.add_character(make_pose(52, 50), 1'000);
  ScriptedCity city_{/*seed=*/1, builder_.get_world(), {alice_, bob_}, 4};
};

TEST_P(StarvationTest, LeaderIsReplacedOnce) {
  const std::uint64_t initial_term = get_term();
  starve_replica(*city_.find_leader());
  expect_recovery_within_five_seconds();
  EXPECT_EQ(get_term(), initial_term + 1);
}

// Each commit still needs the starved replica, but a follower has far less work.
TEST_P(StarvationTest, LeaderWithOneRunningFollowerIsReplacedOnce) {
  const SimulatedCity::Replica& leader = *city_.find_leader();
  std::ranges::find_if_not(city_.replicas, is_leading)->host->kill();
  city_.cluster.run_for(1s);
  const auto get_leader_term = [&] {
    return to_number(leader.find_process()->get_raft_status().term);
  };
  const std::uint64_t initial_term = get_leader_term();
  starve_replica(leader);
  city_.cluster.run_for(8s);
  EXPECT_FALSE(is_leading(leader));
  const std::uint64_t final_term = get_leader_term();
  EXPECT_LE(final_term, initial_term + 2);  // The starved replica's first vote may come too late.
  EXPECT_LT(measure_longest_wait_s(10s), 1);
  EXPECT_EQ(get_leader_term(), final_term);
}

TEST_P(StarvationTest, NodeIsReplacedOnce) {
  const std::uint32_t initial_session = get_last_session();
  starve_node(*city_.find_owner(alice_));
  expect_recovery_within_five_seconds();
  EXPECT_LE(get_last_session(), initial_session + 1);
}

TEST_P(StarvationTest, TwoNodesOfOneMachineAreReplaced) {
  SimulatedHost* owner = city_.find_owner(alice_);
  starve_node(*owner);
  starve_node(*city_.nodes[city_.nodes[0] == owner ? 1 : 0]);
  expect_recovery_within_five_seconds();
}

// Each replaced node stays starved, so the work is not the cause.
TEST_P(StarvationTest, SuccessiveNodesAreEachReplacedWithinFiveSeconds) {
  for (int count = 0; count < 2; ++count) city_.add_node();
  city_.cluster.run_for(6s);
  for (int count = 0; count < 4; ++count) {
    SimulatedHost* owner = city_.find_owner(alice_);
    starve_node(*owner);
    city_.wait_until(
        fmt::format("takeover {}", count),
        [&] { return city_.find_owner(alice_) != owner && city_.find_owner(alice_) != nullptr; },
        4'800ms);
  }
  EXPECT_LT(measure_longest_wait_s(5s), 1);
}

INSTANTIATE_TEST_SUITE_P(, StarvationTest,
                         testing::Values(Starvation{"five_percent", 0.05, 900ms},
                                         Starvation{"one_percent", 0.01, 2'500ms},
                                         Starvation{"forty_percent", 0.4, 1'500ms}),
                         testing::PrintToStringParamName());

class CommonStarvationTest : public StarvationTest {};

TEST_P(CommonStarvationTest, LeaderStaysIfAllReplicasAreStarved) {
  const std::uint64_t initial_term = get_term();
  for (const SimulatedCity::Replica& replica : city_.replicas) starve_replica(replica);
  city_.cluster.run_for(20s);
  EXPECT_EQ(get_term(), initial_term);
}

TEST_P(CommonStarvationTest, NodesStayAndServeIfAllAreStarved) {
  const std::uint32_t initial_session = get_last_session();
  for (SimulatedHost* node : city_.nodes) starve_node(*node);
  EXPECT_LT(measure_longest_wait_s(20s), 5);
  EXPECT_EQ(get_last_session(), initial_session);
}

// The holds last 2, 6, 18 and 54 s. A replica starts none for the term that it leads.
TEST_P(CommonStarvationTest, ElectionsBecomeRareIfTheStarvationFollowsTheLeadership) {
  const std::uint64_t initial_term = get_term();
  for (const SimulatedCity::Replica& replica : city_.replicas) {
    starve_during_work(*replica.host, [&replica] { return is_leading(replica); });
  }
  city_.cluster.run_for(1min);
  EXPECT_LE(get_term(), initial_term + 6);
}

TEST_P(CommonStarvationTest, TakeoversBecomeRareIfTheStarvationFollowsThePlayer) {
  LogCapture capture;
  const Instant start_time = get_time();
  for (SimulatedHost* node : city_.nodes) {
    starve_during_work(*node, [this, node] { return city_.find_owner(alice_) == node; });
  }
  EXPECT_LT(measure_longest_wait_s(1min), 5);

  // During a handoff two nodes are starved, and are replaced together.
  std::vector<std::vector<Instant>> replacements;
  const auto& log = city_.get_log(ShardId{});
  for (const proto::DumpEntry& entry : log.get_dump()) {
    if (!entry.record().has_takeover()) continue;
    const Instant time = log.get_save_time(LogIndex{entry.index()});
    if (time < start_time) continue;
    if (replacements.empty() || time - replacements.back().front() > 1s)
      replacements.emplace_back();
    replacements.back().push_back(time);
    EXPECT_LE(replacements.back().size(), 2);
  }
  EXPECT_FALSE(capture.contains_text("timed out: last heartbeat"));
  ASSERT_GE(replacements.size(), 3);
  double hold_s = 2;
  for (std::size_t index = 1; index < replacements.size(); ++index) {
    const double gap_s = to_seconds(replacements[index].front() - replacements[index - 1].front());
    EXPECT_GE(gap_s, hold_s - 0.05);  // The two saves may have different latencies.
    hold_s *= 3;
  }
}

INSTANTIATE_TEST_SUITE_P(, CommonStarvationTest,
                         testing::Values(Starvation{"five_percent", 0.05, 900ms}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace nimbara
