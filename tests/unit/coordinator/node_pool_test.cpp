#include "coordinator/node_pool.h"

#include <gmock/gmock.h>

namespace nimbara::coordinator {
namespace {

using testing::ElementsAre;

class NodePoolTest : public testing::Test {
 protected:
  // Lets the districts report for `duration`; an ordered move arrives before the next report.
  void run_for(Duration duration) {
    for (const Instant end = now + duration; now < end; now += 500ms) {
      for (std::uint32_t shard = 0; shard < reporting_shard_count; ++shard) {
        proto::DistrictReport report;
        report.set_node_count(node_counts[shard]);
        report.set_movable_node_count(is_pinned ? 0 : node_counts[shard]);
        report.set_load(loads[shard]);
        for (const std::uint64_t nonce : std::exchange(arrivals[shard], {})) {
          report.add_arrived_nonces(nonce);
        }
        start_moves(shard, pool.handle_report(ShardId{shard}, report, now));
        for (const auto& [donor, moves] : pool.plan_urgent_moves(now))
          start_moves(to_number(donor), moves);
      }
    }
  }

  void start_moves(std::uint32_t donor, const proto::NodeMoves& moves) {
    for (const proto::Placement& placement : moves.placements()) {
      if (donor >= reporting_shard_count || --lost_order_count >= 0) continue;
      --node_counts[donor];
      if (++move_count > lost_move_count) add_arrival(placement.shard(), placement.nonce());
    }
  }

  void add_arrival(std::uint32_t shard, std::uint64_t nonce) {
    ++node_counts[shard];
    arrivals[shard].push_back(nonce);
  }

  void start_nodes(int count) {
    for (int index = 0; index < count; ++index) {
      const std::optional<ShardId> shard = pool.place_node(++last_nonce, now);
      ASSERT_TRUE(shard.has_value());
      add_arrival(to_number(shard.value_or(ShardId{})), last_nonce);
    }
  }

  Instant now{1h};
  NodePool pool{4, 1'000'000, now};
  std::uint32_t reporting_shard_count = 4;
  std::array<std::uint32_t, 4> node_counts{};
  std::array<double, 4> loads{};
  std::array<std::vector<std::uint64_t>, 4> arrivals;
  bool is_pinned = false;
  int move_count = 0;
  int lost_move_count = 0;   // The nodes of the first moves never arrive.
  int lost_order_count = 0;  // No leader receives the first orders.
  std::uint64_t last_nonce = 0;
};

TEST_F(NodePoolTest, SpreadsAThousandNodesEvenlyAndLeavesThemThere) {
  run_for(500ms);
  start_nodes(333);
  run_for(500ms);
  start_nodes(667);
  run_for(60s);

  EXPECT_THAT(node_counts, testing::Each(250));
  EXPECT_EQ(move_count, 0);
}

TEST_F(NodePoolTest, GivesAShardWithoutADistrictOnlyTheNodesThatItsLoadRequires) {
  pool.limit_directory_nodes();
  run_for(500ms);
  start_nodes(32);
  run_for(60s);
  EXPECT_THAT(node_counts, ElementsAre(2, 10, 10, 10));
  EXPECT_EQ(move_count, 0);

  loads[0] = 2;
  run_for(60s);
  EXPECT_EQ(node_counts[0], 5U);
}

TEST_F(NodePoolTest, WaitsForTheFirstReportsAndRepeatsAPlacement) {
  EXPECT_EQ(pool.place_node(1, now), std::nullopt);
  now += 1s;

  EXPECT_EQ(pool.place_node(1, now), ShardId{0});
  EXPECT_EQ(pool.place_node(2, now), ShardId{1});
  EXPECT_EQ(pool.place_node(1, now), ShardId{0});
}

TEST_F(NodePoolTest, SendsNoNodeToAShardThatHasStoppedReporting) {
  reporting_shard_count = 3;
  run_for(11s);
  start_nodes(9);
  run_for(30s);

  EXPECT_THAT(node_counts, ElementsAre(3, 3, 3, 0));
}

TEST_F(NodePoolTest, MovesNodesToALastingLoadButKeepsEachDistrictsSpare) {
  node_counts = {3, 3, 3, 3};
  loads[2] = 5;
  run_for(1s);
  loads[2] = 0;
  run_for(5s);
  EXPECT_EQ(move_count, 0);

  loads[2] = 5;
  run_for(4s);

  EXPECT_THAT(node_counts, ElementsAre(2, 2, 6, 2));
}

TEST_F(NodePoolTest, ALoadThatOscillatesAroundAThresholdMovesOneNode) {
  node_counts = {2, 3, 2, 2};
  for (int round = 0; round < 20; ++round) {
    loads = round % 2 == 0 ? std::array{0.55, 0.45, 0.0, 0.0} : std::array{0.45, 0.55, 0.0, 0.0};
    if (round == 0) loads[1] = 0;
    run_for(5s);
  }

  EXPECT_EQ(move_count, 1);
}

TEST_F(NodePoolTest, GivesASpareToADistrictWithoutANode) {
  node_counts = {2, 1, 0, 0};
  run_for(4s);

  EXPECT_THAT(node_counts, ElementsAre(1, 1, 1, 0));
}

TEST_F(NodePoolTest, AnswersTheFirstReportOfNoNodesFromTheLargestSurplus) {
  node_counts = {2, 4, 2, 2};
  run_for(3s);

  node_counts[3] = 0;
  run_for(500ms);

  EXPECT_THAT(node_counts, ElementsAre(2, 3, 2, 1));
}

TEST_F(NodePoolTest, SendsASecondNodeToADistrictWithoutNodesIfTheFirstIsLost) {
  node_counts = {2, 2, 2, 0};
  lost_move_count = 1;

  run_for(1500ms);

  EXPECT_THAT(node_counts, ElementsAre(1, 1, 2, 1));
}

TEST_F(NodePoolTest, LimitsTheNodesForADistrictThatNoneReaches) {
  node_counts = {10, 10, 10, 0};
  lost_move_count = 4;

  run_for(5s);
  EXPECT_NE(pool.place_node(++last_nonce, now), ShardId{3});
  run_for(6s);
  EXPECT_EQ(pool.place_node(++last_nonce, now), ShardId{3});
  run_for(8s);
  EXPECT_EQ(move_count, 2);
  run_for(20s);
  EXPECT_EQ(move_count, 4);
  run_for(3s);
  EXPECT_GT(node_counts[3], 0U);
}

TEST_F(NodePoolTest, MovesFromAStoppedShardDoNotCountAgainstTheReceiver) {
  node_counts = {2, 2, 2, 6};
  run_for(1s);

  reporting_shard_count = 3;
  node_counts[0] = 0;
  run_for(1500ms);

  EXPECT_EQ(node_counts[0], 1U);
}

TEST_F(NodePoolTest, OrdersThatADonorHasMissedDoNotCountAgainstTheReceiver) {
  node_counts = {2, 2, 2, 6};
  run_for(1s);

  lost_order_count = 2;
  node_counts[0] = 0;
  run_for(2500ms);

  EXPECT_GT(node_counts[0], 0U);
}

TEST_F(NodePoolTest, SpreadsTheNodesThatJoinedOneDistrictUnlessTheyArePinned) {
  node_counts = {0, 40, 0, 0};
  is_pinned = true;
  run_for(15s);
  EXPECT_EQ(move_count, 0);

  is_pinned = false;
  run_for(15s);

  EXPECT_THAT(node_counts, testing::Each(10));
}

}  // namespace
}  // namespace nimbara::coordinator
