// Leaders that reach their own shard, but not the other shards.
#include "tests/districts/district_city.h"

namespace nimbara {
namespace {

class IsolatedShardLeaderTest : public testing::Test, protected DistrictCity {
 protected:
  IsolatedShardLeaderTest() {
    start_city();
    cluster.run_for(2s);
  }

  void cut_off_other_shards(const Replica& isolated) {
    for (const Replica& other : replicas) {
      if (other.shard == isolated.shard) continue;
      cluster.get_network().block(*isolated.host, *other.host);
      cluster.get_network().block(*other.host, *isolated.host);
    }
  }

  std::vector<std::uint64_t> collect_terms() {
    std::vector<std::uint64_t> terms(shard_count);
    for (const Replica& replica : replicas) {
      const auto* process = replica.host->get_process<ReplicaProcess>();
      if (process != nullptr) terms[replica.shard] = to_number(process->get_raft_status().term);
    }
    return terms;
  }

  void expect_crossing_within(Duration timeout) {
    const std::string teleport =
        fmt::format("teleport {{ position {{ x: {0} y: {0} }} }}", to_quanta(1500));
    ASSERT_EQ(run_action(character_, {}, "chat { text: 'leaving' }"), proto::RESULT_OK);
    const Instant start_time = cluster.get_scheduler().get_time();
    ASSERT_EQ(run_action(character_, {}, teleport), proto::RESULT_OK);
    wait_until([&] { return find_shard(character_) == 3U; });
    const Duration duration = cluster.get_scheduler().get_time() - start_time;
    EXPECT_LT(duration / 1ms, timeout / 1ms);
  }

  ObjectId character_ = add_character(1, make_pose(1500, 500));
};

TEST_F(IsolatedShardLeaderTest, TransfersOnceToTheOnlyFollowerThatReachesTheOtherShards) {
  std::vector<std::uint64_t> expected_terms = collect_terms();
  ++expected_terms[1];
  // The leader's predecessor in the membership, which a plain rotation would choose last.
  const auto leader = std::ranges::find(replicas, find_leader(1)->host, &Replica::host);
  Replica& connected = replicas[3 + (leader - replicas.begin() + 2) % 3];
  for (const Replica& replica : replicas) {
    if (replica.shard == 1 && &replica != &connected) cut_off_other_shards(replica);
  }

  expect_crossing_within(2s);
  cluster.run_for(15s);

  EXPECT_EQ(find_leader(1), &connected);
  EXPECT_EQ(collect_terms(), expected_terms);
}

TEST_F(IsolatedShardLeaderTest, AllLeadersTransferWhenAllAreCutOff) {
  for (std::uint32_t shard = 0; shard < shard_count; ++shard)
    cut_off_other_shards(*find_leader(shard));

  expect_crossing_within(2s);
}

TEST_F(IsolatedShardLeaderTest, StaysWhileAnotherShardIsDownOrUnreachableForAll) {
  const std::vector<std::uint64_t> initial_terms = collect_terms();

  stop_shard(3);
  for (const Replica& replica : replicas) {
    if (replica.shard == 2) cut_off_other_shards(replica);
  }
  cluster.run_for(15s);
  restart_shard(3);
  cluster.get_network().heal();
  cluster.run_for(5s);

  EXPECT_THAT(collect_terms(), testing::ElementsAre(initial_terms[0], initial_terms[1],
                                                    initial_terms[2], testing::_));
}

}  // namespace
}  // namespace nimbara
