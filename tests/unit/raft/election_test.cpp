// Failover times and the absence of needless elections, on the simulated clock.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "tests/unit/raft/scenario.h"

namespace nimbara::raft {
namespace {

constexpr std::uint64_t seed_count = 200;

// Returns the longest time from the fault on the leader until the next leader's first commit.
Duration measure_longest_failover(const std::function<void(Scenario&)>& inject_fault) {
  Duration longest_time{};
  for (const int voter_count : {3, 5}) {
    std::vector<Duration> times;
    for (std::uint64_t seed = 1; seed <= seed_count; ++seed) {
      Scenario scenario({.voter_count = voter_count, .seed = seed});
      scenario.network.latency = 750us;
      scenario.network.jitter = 1ms;
      scenario.start_load(seed % 2 == 0 ? 2500us : 1s, 100);
      scenario.run_for(100ms + scenario.draw_duration(100ms));
      inject_fault(scenario);
      times.push_back(scenario.wait_until("failover", [&] { return scenario.find_leader() > 0; }));
    }
    std::ranges::sort(times);
    fmt::print("{} voters: median {:.0f} ms, maximum {:.0f} ms\n", voter_count,
               to_milliseconds(times[times.size() / 2]), to_milliseconds(times.back()));
    longest_time = std::max(longest_time, times.back());
  }
  return longest_time;
}

TEST(RaftElectionTest, FailsOverWithin250MsOfKill) {
  EXPECT_LT(measure_longest_failover([](Scenario& scenario) { scenario.crash_replica(0); }), 250ms);
}

TEST(RaftElectionTest, FailsOverWithin750MsOfPause) {
  EXPECT_LT(measure_longest_failover([](Scenario& scenario) { scenario.pause_replica(0); }), 750ms);
}

TEST(RaftElectionTest, FailsOverWithin750MsOfPartition) {
  EXPECT_LT(measure_longest_failover([](Scenario& scenario) { scenario.isolate_replica(0); }),
            750ms);
}

TEST(RaftElectionTest, FailsOverWithin750MsWhenLeaderSendsButCannotReceive) {
  EXPECT_LT(measure_longest_failover([](Scenario& scenario) {
              for (int peer = 1; peer < scenario.get_replica_count(); ++peer) {
                scenario.block_link(peer, 0);
              }
            }),
            750ms);
}

TEST(RaftElectionTest, SuspectsLeaderWithLittleJitterSooner) {
  for (const bool is_paused : {true, false}) {
    EXPECT_LT(measure_longest_failover([&](Scenario& scenario) {
                scenario.run_for(2s);
                is_paused ? scenario.pause_replica(0) : scenario.isolate_replica(0);
              }),
              300ms);
  }
}

TEST(RaftElectionTest, TransferDoesNotWaitForAcknowledgements) {
  Scenario scenario;
  scenario.start_load(2500us, 100);
  scenario.set_filter([](int, int destination, const Message&) { return destination != 0; });
  scenario.run_for(20ms);
  scenario.call_node(0, [](Node& node) { ASSERT_TRUE(node.transfer_leadership()); });
  const LogIndex last_index = scenario.get_status(0).last_index;
  EXPECT_LT(scenario.wait_until("transfer", [&] { return scenario.find_leader() > 0; }), 50ms);
  EXPECT_GT(scenario.get_status(scenario.find_leader()).commit_index, last_index);
}

TEST(RaftElectionTest, FollowerWithoutTheLastEntryIgnoresCampaignOrder) {
  Scenario scenario;
  const Term term = scenario.get_status(0).term;
  scenario.set_filter([](int, int, const Message& message) { return message.entries.empty(); });
  scenario.call_node(0, [](Node& node) {
    ASSERT_TRUE(node.propose(std::make_shared<const std::string>("lost in transit")));
    ASSERT_TRUE(node.transfer_leadership());
  });
  scenario.run_for(200ms);
  for (const int index : {1, 2}) EXPECT_EQ(scenario.get_status(index).term, term);
}

TEST(RaftElectionTest, TransfersLeadershipWithin50Ms) {
  EXPECT_LT(measure_longest_failover([](Scenario& scenario) {
              scenario.call_node(0, [](Node& node) { ASSERT_TRUE(node.transfer_leadership()); });
            }),
            50ms);
}

// With 5 voters two pre-votes can both succeed. The filter forces that, and the split after it.
TEST(RaftElectionTest, ElectsTheMemberAtThePreferredPositionFirst) {
  for (const int position : {0, 1, 2, 4}) {
    Cluster cluster({.node = {.preferred_position = static_cast<std::size_t>(position)}});
    ASSERT_TRUE(cluster.run_until([&] { return cluster.find_leader() >= 0; }));
    EXPECT_EQ(cluster.find_leader(), position % 3);
  }
}

TEST(RaftElectionTest, RetriesEarlyAfterSplitVote) {
  Scenario scenario({.voter_count = 5});
  const Term term = scenario.get_status(0).term;
  scenario.set_filter([&](int source, int destination, const Message& message) {
    if (!message.envelope.has_vote_request()) return true;
    const bool is_pre_vote = message.envelope.vote_request().is_pre_vote();
    if (is_pre_vote && Term{message.envelope.term()} == term) return source <= 2 && destination > 2;
    if (!is_pre_vote && Term{message.envelope.term()} == get_successor(term)) {
      return destination <= 2 || destination == source + 2;
    }
    return true;
  });
  scenario.crash_replica(0);
  EXPECT_LT(scenario.commit_command("later"), 250ms);
  EXPECT_EQ(to_number(scenario.get_status(1).term), to_number(term) + 2);
}

TEST(RaftElectionTest, ResumesProposalsAfterFailedTransfer) {
  Scenario scenario;
  scenario.set_filter(
      [](int, int, const Message& message) { return !message.envelope.has_campaign_order(); });
  scenario.call_node(0, [](Node& node) { ASSERT_TRUE(node.transfer_leadership()); });
  EXPECT_FALSE(scenario.get_status(0).can_propose);
  scenario.commit_command("later");
  EXPECT_EQ(scenario.find_leader(), 0);
}

TEST(RaftElectionTest, SingleReplicaHasNoTransferTarget) {
  Scenario scenario({.voter_count = 1});
  scenario.call_node(0, [](Node& node) { EXPECT_FALSE(node.transfer_leadership()); });
}

class RaftStableLeaderTest : public testing::Test {
 protected:
  void expect_unchanged_term() {
    scenario_.run_for(2s);
    scenario_.commit_command("later");
    scenario_.wait_for_convergence();
    EXPECT_EQ(scenario_.get_status(0).term, term_);
  }

  void pause_replicas(std::initializer_list<int> indexes, Duration duration) {
    for (const int index : indexes) scenario_.pause_replica(index);
    scenario_.run_for(duration);
    for (const int index : indexes) scenario_.resume_replica(index);
  }

  Scenario scenario_;
  Term term_ = scenario_.get_status(0).term;
};

TEST_F(RaftStableLeaderTest, SurvivesShortPausesOfLeader) {
  for (int count = 0; count < 50; ++count) {
    pause_replicas({0}, 250ms);
    scenario_.run_for(10ms + scenario_.draw_duration(1s));
  }
  expect_unchanged_term();
}

TEST_F(RaftStableLeaderTest, SurvivesGrowingPausesOfLeader) {
  scenario_.run_for(1min);
  for (const Duration duration : {150ms, 290ms, 290ms}) {
    pause_replicas({0}, duration);
    scenario_.run_for(duration == 150ms ? 2s : 5min);
  }
  expect_unchanged_term();
}

TEST_F(RaftStableLeaderTest, SurvivesPauseOfFollower) {
  pause_replicas({1}, 10s);
  expect_unchanged_term();
}

TEST_F(RaftStableLeaderTest, SurvivesPauseOfWholeHost) {
  pause_replicas({1, 2, 0}, 10s);
  expect_unchanged_term();
}

TEST_F(RaftStableLeaderTest, SurvivesFollowerThatCannotHearTheLeader) {
  scenario_.block_link(0, 1);
  scenario_.run_for(10s);
  scenario_.unblock_links();
  expect_unchanged_term();
}

TEST_F(RaftStableLeaderTest, SurvivesResetOfOneConnection) {
  scenario_.call_node(1,
                      [&](Node& node) { node.handle_connection_lost("0", scenario_.get_time()); });
  expect_unchanged_term();
}

TEST(RaftElectionTest, PauseOfFollowerDoesNotLengthenTheNextFailover) {
  Scenario scenario;
  scenario.pause_replica(1);
  scenario.run_for(10s);
  scenario.resume_replica(1);
  scenario.run_for(100ms);
  scenario.pause_replica(0);
  EXPECT_LT(scenario.commit_command("later"), 750ms);
}

TEST(RaftElectionTest, DoesNotRepeatFalseSuspicionWithTheNextLeader) {
  Scenario scenario;
  const Term first_term = scenario.get_status(0).term;
  for (int count = 0; count < 5; ++count) {
    scenario.run_for(1min);
    const int leader_index = scenario.find_leader();
    scenario.pause_replica(leader_index);
    scenario.run_for(290ms);
    scenario.resume_replica(leader_index);
  }
  scenario.run_for(1s);
  EXPECT_EQ(scenario.get_status(0).term, get_successor(first_term));
}

TEST(RaftElectionTest, KeepsLeaderAlthoughEachTakeoverExceedsTheElectionTimeout) {
  Scenario scenario;
  int takeover_count = 0;
  for (Term term{}; term != scenario.get_status(0).term; ++takeover_count) {
    ASSERT_LT(takeover_count, 4);
    term = scenario.get_status(0).term;
    const int leader_index = scenario.find_leader();
    scenario.pause_replica(leader_index);
    scenario.run_for(1s);
    scenario.resume_replica(leader_index);
    scenario.run_for(200ms);
  }
  scenario.run_for(5s);
  scenario.pause_replica(scenario.find_leader());
  EXPECT_LT(scenario.commit_command("later"), 750ms);
}

TEST(RaftElectionTest, AdaptsTimeoutToRoundTrip) {
  Scenario scenario;
  scenario.network.latency = 120ms;
  scenario.run_for(5s);
  const Term term = scenario.get_status(0).term;
  scenario.pause_replica(0);
  scenario.run_for(650ms);
  scenario.resume_replica(0);
  scenario.run_for(5s);
  EXPECT_EQ(scenario.get_status(0).term, term);
}

TEST(RaftElectionTest, ElectsLeaderWhenRoundTripAndSyncsExceedTheTimeout) {
  for (std::uint64_t seed = 1; seed <= 50; ++seed) {
    Scenario scenario({.seed = seed});
    scenario.network.latency = 400ms;
    for (const int index : {1, 2}) scenario.get_replica(index).sync_latency = 500ms;
    scenario.crash_replica(0);
    EXPECT_TRUE(scenario.run_until([&] { return scenario.find_leader() > 0; }, 30s))
        << "seed " << seed;
  }
}

}  // namespace
}  // namespace nimbara::raft
