// The leadership leaves a slow replica, and only then.
#include <gtest/gtest.h>
#include <spdlog/cfg/env.h>

#include "tests/support/environment_variables.h"
#include "tests/support/slow_faults.h"
#include "tests/unit/log/replica_cluster.h"

namespace nimbara {
namespace {

// Replicas that have measured each other for a few seconds.
class WarmCluster : public ReplicaCluster {
 public:
  explicit WarmCluster(std::uint64_t seed) : ReplicaCluster(seed, seed % 3 == 0 ? 5 : 3) {
    spdlog::cfg::load_env_levels();
    simulation.run_for(3s + simulation.get_scheduler().draw_duration(0ms, 100ms));
  }

  SimulatedHost& get_leader_host() { return *wait_for_leader()->host; }
  void slow_down_all(const SlowFault& fault) {
    for (const Replica& replica : replicas) fault.apply_to(*replica.host);
  }
  // Runs for `duration`, and returns by how much the term has grown.
  std::uint64_t count_elections(Duration duration) {
    const std::uint64_t first_term = get_highest_term();
    simulation.run_for(duration);
    return get_highest_term() - first_term;
  }

 private:
  [[nodiscard]] std::uint64_t get_highest_term() const {
    Term term{};
    for (const Replica& replica : replicas) {
      if (replica.host->is_running())
        term = std::max(term, replica.get_process().get_raft_status().term);
    }
    return to_number(term);
  }
};

void sweep_seeds(const std::function<void(WarmCluster&)>& run_test) {
  const std::uint64_t seed_count = read_environment_number("NIMBARA_SEED_COUNT", 6);
  for (std::uint64_t seed = 1; seed <= seed_count; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    WarmCluster cluster(seed);
    run_test(cluster);
  }
}

class SlowReplicaTest : public testing::TestWithParam<SlowFault> {};

TEST_P(SlowReplicaTest, LeadershipLeavesEachSlowLeaderWithinThreeSecondsAndDoesNotReturn) {
  sweep_seeds([](WarmCluster& cluster) {
    for (int episode_index = 0; episode_index < 3; ++episode_index) {
      SimulatedHost& leader = cluster.get_leader_host();
      GetParam().apply_to(leader);
      EXPECT_EQ(cluster.count_elections(2900ms), 1);
      EXPECT_NE(&cluster.get_leader_host(), &leader);
      EXPECT_EQ(cluster.count_elections(5100ms), 0);
      SlowFault{}.apply_to(leader);
      EXPECT_EQ(cluster.count_elections(2s), 0);
    }
  });
}

TEST_P(SlowReplicaTest, SlowFollowerMovesNothing) {
  sweep_seeds([](WarmCluster& cluster) {
    GetParam().apply_to(*cluster.get_follower().host);
    EXPECT_EQ(cluster.count_elections(15s), 0);
  });
}

TEST_P(SlowReplicaTest, NothingMovesWhenAllAreEquallySlow) {
  sweep_seeds([](WarmCluster& cluster) {
    cluster.slow_down_all(GetParam());
    // By chance, the first random stalls may all hit the leader.
    const bool is_random = GetParam().loss_fraction > 0 || GetParam().cpu_share < 1;
    EXPECT_LE(cluster.count_elections(3s), is_random ? 1 : 0);
    EXPECT_EQ(cluster.count_elections(30s), 0);
    cluster.slow_down_all({});
    EXPECT_EQ(cluster.count_elections(5s), 0);
  });
}

INSTANTIATE_TEST_SUITE_P(Faults, SlowReplicaTest, testing::ValuesIn(slow_faults),
                         testing::PrintToStringParamName());

TEST(SlowLeaderTest, LeavesMachineWithModerateSteal) {
  sweep_seeds([](WarmCluster& cluster) {
    cluster.slow_down_all({.cpu_share = 0.95});
    cluster.get_follower().host->cpu_share = 0.97;
    SimulatedHost& leader = cluster.get_leader_host();
    leader.cpu_share = 0.82;
    for (Duration time{}; time < 3min && cluster.count_elections(1s) == 0;) time += 1s;
    EXPECT_EQ(cluster.count_elections(20s), 0);
    EXPECT_NE(&cluster.get_leader_host(), &leader);
  });
}

TEST(SlowLeaderTest, OwnWorkMovesNothing) {
  sweep_seeds([](WarmCluster& cluster) {
    SimulatedHost& leader = cluster.get_leader_host();
    for (int slot_index = 0; slot_index < 200; ++slot_index) {
      leader.post([&leader] { leader.consume_cpu(45ms); });
      ASSERT_EQ(cluster.count_elections(50ms), 0);
    }
  });
}

// For example, the feed saturates the network interface of whichever machine leads.
TEST(SlowLeaderTest, BacksOffWhenTheSlownessFollowsTheLeadership) {
  WarmCluster cluster(1);
  std::uint64_t election_count = 0;
  for (Duration time{}; time < 4min; time += 100ms) {
    cluster.slow_down_all({});
    slow_faults[0].apply_to(cluster.get_leader_host());
    election_count += cluster.count_elections(100ms);
  }
  EXPECT_GE(election_count, 2);
  EXPECT_LE(election_count, 6);
}

TEST(SlowLeaderTest, LeadershipStopsRotatingWhileEachLeaderWaitsForACpu) {
  WarmCluster cluster(1);
  std::uint64_t election_count = 0;
  for (Duration time{}; time < 2min; time += 100ms) {
    cluster.slow_down_all({});
    cluster.get_leader_host().cpu_share = 0.5;
    election_count += cluster.count_elections(100ms);
  }
  EXPECT_LT(election_count, cluster.replicas.size());

  // A fault that the role's load does not explain still moves it.
  cluster.get_leader_host().network_delay = {250ms, 250ms};
  EXPECT_GE(cluster.count_elections(5s), 1);
}

// The leader's work stretches its waits, so each follower has a far lower delay.
TEST(SlowLeaderTest, LoadedLeaderStaysIfEveryReplicaIsShortOfCpu) {
  sweep_seeds([](WarmCluster& cluster) {
    cluster.slow_down_all({.cpu_share = 0.17});
    cluster.simulation.run_for(3s);
    SimulatedHost& leader = cluster.get_leader_host();
    for (int index = 0; index < 60; ++index) {
      leader.post([&leader] { leader.consume_cpu(30ms); });
      ASSERT_EQ(cluster.count_elections(250ms), 0);
    }
  });
}

TEST(SlowLeaderTest, TwoRunningReplicasDoNotAlternate) {
  WarmCluster cluster(1);
  cluster.get_follower().host->kill();
  cluster.get_leader_host().cpu_share = 0.25;
  EXPECT_LE(cluster.count_elections(30s), 1);
  EXPECT_TRUE(cluster.save_accounts(3));
}

TEST(SlowLeaderTest, SkipsFollowerWithSlowDisk) {
  for (const std::size_t offset : {1, 2}) {
    WarmCluster cluster(1);
    const auto leader = std::ranges::find(cluster.replicas, &cluster.get_leader_host(),
                                          &ReplicaCluster::Replica::host);
    const std::size_t leader_index = leader - cluster.replicas.begin();
    cluster.replicas[(leader_index + offset) % 3].host->background_delay = {400ms, 400ms};
    slow_faults[0].apply_to(*leader->host);
    for (int count = 0; count < 100 && cluster.wait_for_leader() == &*leader; ++count) {
      ASSERT_TRUE(cluster.save_accounts(1));
    }
    EXPECT_EQ(cluster.wait_for_leader(), &cluster.replicas[(leader_index + 3 - offset) % 3]);
  }
}

TEST(SlowLeaderTest, NoElectionInThirtyMinutesWithFortyMillisecondsBetweenMachines) {
  WarmCluster cluster(1);
  cluster.slow_down_all({.network_delay = {20ms, 25ms}, .cpu_share = 0.95});
  EXPECT_EQ(cluster.count_elections(30min), 0);
}

}  // namespace
}  // namespace nimbara
