// Leaders that reach their own shard, but are cut off from other shards.
#include <gtest/gtest-spi.h>

#include "tests/unit/districts/district_city.h"

namespace nimbara {
namespace {

class CutLinkCity : protected DistrictCity {
 protected:
  explicit CutLinkCity(bool has_columns = false, std::uint64_t seed = 1)
      : DistrictCity(seed), character_(add_character(1, make_pose(has_columns ? 750 : 1500, 500))) {
    if (has_columns) arrange_districts_in_columns();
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

  void block_dials(std::uint32_t source_shard, const Replica& destination) {
    for (const Replica& source : replicas) {
      if (source.shard != source_shard) continue;
      cluster.get_network().block_dials(*source.host, *destination.host);
    }
  }

  void cut_link(const Replica& first, const Replica& second) {
    cluster.get_network().block(*first.host, *second.host);
    cluster.get_network().block(*second.host, *first.host);
  }

  void expect_stable_leaders() {
    cluster.run_for(8s);
    const std::vector<std::uint64_t> expected_terms = collect_terms();
    cluster.run_for(30s);
    EXPECT_EQ(collect_terms(), expected_terms);
  }

  // Returns the member of `shard` that is `offset` positions after its leader.
  Replica& get_member(std::uint32_t shard, int offset) {
    const auto leader = std::ranges::find(replicas, find_leader(shard)->host, &Replica::host);
    return replicas[std::size_t{3} * shard + (leader - replicas.begin() + offset) % 3];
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
        fmt::format("teleport {{ position {{ x: {0} y: {0} }} }}", to_quanta(1750));
    ASSERT_EQ(run_action(character_, {}, "chat { text: 'leaving' }"), proto::RESULT_OK);
    const Instant start_time = cluster.get_scheduler().get_time();
    ASSERT_EQ(run_action(character_, {}, teleport), proto::RESULT_OK);
    wait_until([&] { return find_shard(character_) == 3U; });
    const Duration duration = cluster.get_scheduler().get_time() - start_time;
    EXPECT_LT(duration / 1ms, timeout / 1ms);
  }

  ObjectId character_;
};

class IsolatedShardLeaderTest : public testing::Test, protected CutLinkCity {
 protected:
  explicit IsolatedShardLeaderTest(bool has_columns = false) : CutLinkCity(has_columns) {}
};

TEST_F(IsolatedShardLeaderTest, TransfersOnceToTheOnlyFollowerThatReachesTheOtherShards) {
  std::vector<std::uint64_t> expected_terms = collect_terms();
  ++expected_terms[1];
  // The leader's predecessor in the membership, which a plain rotation would choose last.
  const Replica& connected = get_member(1, 2);
  for (const Replica& replica : replicas) {
    if (replica.shard == 1 && &replica != &connected) cut_off_other_shards(replica);
  }

  expect_crossing_within(2s);
  cluster.run_for(15s);

  EXPECT_EQ(find_leader(1), &connected);
  EXPECT_EQ(collect_terms(), expected_terms);
}

TEST_F(IsolatedShardLeaderTest, SlowLeaderStaysOnceTheFastReplicasHaveProvedCutOff) {
  const std::uint64_t initial_term = collect_terms()[1];
  const Replica& connected = get_member(1, 2);
  for (const int offset : {0, 1}) cut_off_other_shards(get_member(1, offset));
  connected.host->network_delay = {20ms, 20ms};

  expect_crossing_within(5s);
  cluster.run_for(40s);

  EXPECT_EQ(find_leader(1), &connected);
  // To the slow replica, once to the other follower, and back.
  EXPECT_LE(collect_terms()[1], initial_term + 3);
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

TEST_F(IsolatedShardLeaderTest, TransfersOnceToTheOnlyFollowerThatOtherShardsCanDial) {
  std::vector<std::uint64_t> expected_terms = collect_terms();
  ++expected_terms[3];
  const Replica& reachable = get_member(3, 2);
  for (const std::uint32_t shard : {0U, 1U, 2U}) {
    for (const int offset : {0, 1}) block_dials(shard, get_member(3, offset));
  }

  expect_crossing_within(3s);
  cluster.run_for(30s);

  EXPECT_EQ(find_leader(3), &reachable);
  EXPECT_EQ(collect_terms(), expected_terms);
}

TEST_F(IsolatedShardLeaderTest, SkipsAFollowerThatCanBeDialledButCannotDial) {
  std::vector<std::uint64_t> expected_terms = collect_terms();
  ++expected_terms[3];
  block_dials(1, get_member(3, 0));
  for (const Replica& other : replicas) {
    if (other.shard == 2) cluster.get_network().block_dials(*get_member(3, 1).host, *other.host);
  }

  expect_crossing_within(4s);
  cluster.run_for(30s);

  EXPECT_EQ(collect_terms(), expected_terms);
}

TEST_F(IsolatedShardLeaderTest, StaysIfNoMemberCanBeDialled) {
  const std::vector<std::uint64_t> initial_terms = collect_terms();
  for (const int offset : {0, 1, 2}) block_dials(1, get_member(3, offset));

  cluster.run_for(20s);
  cluster.get_network().heal();
  cluster.run_for(5s);

  EXPECT_EQ(collect_terms(), initial_terms);
}

TEST_F(IsolatedShardLeaderTest, StopsTransferringIfEachMemberIsBlockedForAnotherShard) {
  for (const int offset : {0, 1, 2}) block_dials(offset, get_member(3, offset));
  cluster.run_for(8s);
  const std::vector<std::uint64_t> expected_terms = collect_terms();

  cluster.run_for(70s);

  EXPECT_EQ(collect_terms(), expected_terms);
}

TEST_F(IsolatedShardLeaderTest, TransfersIfNoLeaderCanBeDialled) {
  for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
    for (std::uint32_t source = 0; source < shard_count; ++source) {
      if (source != shard) block_dials(source, get_member(shard, 0));
    }
  }

  expect_crossing_within(5s);
  expect_stable_leaders();
}

TEST_F(IsolatedShardLeaderTest, TransfersToAFollowerThatLacksOnlyAReplaceableLeader) {
  for (const int offset : {0, 1, 2}) cut_link(get_member(3, 0), get_member(1, offset));
  const Replica& replaceable = get_member(2, 0);
  for (const int offset : {1, 2}) cut_link(get_member(3, offset), replaceable);

  expect_crossing_within(5s);
  expect_stable_leaders();

  EXPECT_NE(find_leader(2), &replaceable);
}

TEST_F(IsolatedShardLeaderTest, TransfersIfOnlyTwoTransfersConnectAllLeaders) {
  cut_link(get_member(1, 0), get_member(3, 0));
  const Replica& replaceable = get_member(2, 0);
  for (const std::uint32_t shard : {1U, 3U}) {
    for (const int offset : {1, 2}) cut_link(get_member(shard, offset), replaceable);
  }

  expect_crossing_within(5s);
  expect_stable_leaders();

  EXPECT_NE(find_leader(2), &replaceable);
}

TEST_F(IsolatedShardLeaderTest, OnlyOneEndOfACutLinkTransfers) {
  cut_link(get_member(1, 0), get_member(3, 0));
  for (const int first : {1, 2}) {
    for (const int second : {1, 2}) cut_link(get_member(1, first), get_member(3, second));
  }

  expect_crossing_within(5s);
  expect_stable_leaders();
}

class LocalMinimumCity : CutLinkCity {
 public:
  explicit LocalMinimumCity(std::uint64_t seed = 1) : CutLinkCity(/*has_columns=*/false, seed) {}

  // Shards 0 and 1 first transfer to two members whose link is cut. No single transfer then helps.
  std::ptrdiff_t count_cut_leader_links_after(Duration duration) {
    const std::array<std::pair<const Replica*, const Replica*>, 6> cut_links{{
        {&get_member(0, 0), &get_member(3, 0)},
        {&get_member(0, 1), &get_member(3, 0)},
        {&get_member(0, 2), &get_member(1, 1)},
        {&get_member(1, 0), &get_member(2, 0)},
        {&get_member(1, 1), &get_member(3, 2)},
        {&get_member(1, 2), &get_member(2, 0)},
    }};
    for (const auto& [first, second] : cut_links) cut_link(*first, *second);

    cluster.run_for(duration);

    return std::ranges::count_if(cut_links, [&](const auto& link) {
      return find_leader(link.first->shard) == link.first &&
             find_leader(link.second->shard) == link.second;
    });
  }
};

TEST(LocalMinimumTest, LeadersLeaveACutLink) {
  EXPECT_EQ(LocalMinimumCity().count_cut_leader_links_after(30s), 0);
}

// The search is random, and succeeds that soon with most seeds.
TEST(LocalMinimumTest, RepairOftenTakesAtMostTenSeconds) {
  constexpr int min_success_count = 15;
  int success_count = 0;
  for (std::uint64_t seed = 1; seed <= 20 && success_count < min_success_count; ++seed)
    success_count += LocalMinimumCity(seed).count_cut_leader_links_after(10s) == 0 ? 1 : 0;
  EXPECT_EQ(success_count, min_success_count);
}

// Expected to fail: a known issue of README.md.
TEST(LocalMinimumTest, KnownDefectRepairExceedsFiveSeconds) {
  const auto link_count = LocalMinimumCity().count_cut_leader_links_after(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(link_count, 0), "link_count");
}

// Shards 1 and 3 are not neighbours, so shard 3 has no link to shard 1.
class DistantShardLeaderTest : public IsolatedShardLeaderTest {
 protected:
  DistantShardLeaderTest() : IsolatedShardLeaderTest(true) {}
};

TEST_F(DistantShardLeaderTest, TransfersIfOnlyADistantShardCannotDialIt) {
  std::vector<std::uint64_t> expected_terms = collect_terms();
  ++expected_terms[3];
  block_dials(1, get_member(3, 0));

  expect_crossing_within(3s);
  cluster.run_for(30s);

  EXPECT_EQ(collect_terms(), expected_terms);
}

}  // namespace
}  // namespace nimbara
