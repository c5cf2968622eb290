// Nodes that the pool places and moves.
#include "tests/unit/districts/district_city.h"

namespace nimbara {
namespace {

using testing::Each;
using testing::ElementsAre;

class PoolTest : public testing::Test, protected DistrictCity {
 protected:
  // A grid of `side_count` squared containers.
  void add_containers(int side_count) {
    for (int index = 0; index < side_count * side_count; ++index) {
      const int column = index % side_count;
      const int row = index / side_count;
      const Pose pose =
          make_pose((column + 0.5) * 2000 / side_count, (row + 0.5) * 2000 / side_count);
      add_object(0, [&](ObjectId id) { return game::make_container(id, pose); });
    }
  }

  std::vector<std::size_t> count_nodes() {
    return {count_open_sessions(0), count_open_sessions(1), count_open_sessions(2),
            count_open_sessions(3)};
  }

  std::size_t count_owners() {
    std::set<std::pair<std::uint32_t, std::uint32_t>> owners;
    for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
      const proto::ShardState state = find_authority(shard)->take_snapshot().to_proto();
      for (const proto::Object& object : state.objects()) owners.emplace(shard, object.session());
    }
    return owners.size();
  }
};

TEST_F(PoolTest, NodesThatStartAtOnceSpreadEvenlyAndAllOwnObjects) {
  add_containers(40);
  start_shards();

  for (int index = 0; index < 40; ++index) add_node(index % 2, std::nullopt);
  cluster.run_for(6s);

  EXPECT_THAT(count_nodes(), Each(10));
  EXPECT_EQ(count_owners(), 40U);
  EXPECT_THAT(rejections, testing::IsEmpty());
}

TEST_F(PoolTest, APinnedNodeFindsItsShardAndAnUnknownShardIsRefused) {
  start_shards();

  for (int index = 0; index < 3; ++index) add_node(1, ShardId{2});
  add_node(1, ShardId{4});
  cluster.run_for(15s);

  EXPECT_THAT(count_nodes(), ElementsAre(0, 0, 3, 0));
}

TEST_F(PoolTest, NodesJoinAndRejoinWithoutShard0AndSpreadWhenItReturns) {
  add_containers(10);
  start_shards();
  cluster.run_for(2s);
  stop_shard(0);
  for (int index = 0; index < 8; ++index) add_node(3, std::nullopt);
  wait_until([&] { return count_open_sessions(3) == 8; });
  nodes[0]->pause();
  wait_until([&] { return count_open_sessions(3) == 7; });
  nodes[0]->resume();
  wait_until([&] { return count_open_sessions(3) == 8; }, 1s);

  restart_shard(0);

  wait_until([&] { return count_nodes() == std::vector<std::size_t>(4, 2); });
  cluster.run_for(3s);
  EXPECT_EQ(count_owners(), 8U);
}

TEST_F(PoolTest, ANodeDrainsAndMovesToTheDistrictWithTheLoad) {
  const ObjectId character = add_character(1, make_pose(1500, 500));
  start_shards();
  for (int index = 0; index < 12; ++index) add_node(0, std::nullopt);
  get_driver().log_in(character);
  wait_until([&] { return get_driver().is_idle(); });
  std::vector<proto::Takeover::Reason> reasons;
  observe_record = [&](const Authority&, const proto::Record& record, const ApplyResult& result) {
    if (result.closed_session != SessionId{}) reasons.push_back(record.takeover().reason());
  };

  run_action(character, character, "set_script_cost { cost_us: 60000 }");
  cluster.run_for(15s);

  EXPECT_EQ(count_open_sessions(1), 4U);
  EXPECT_THAT(reasons, ElementsAre(proto::Takeover::REASON_DRAINED));
}

TEST_F(PoolTest, ADistrictRecoversWithinTwoSecondsFromAPauseOfItsNodesAndEveryLeader) {
  const ObjectId character = add_character(3, make_pose(1500, 1500));
  add_containers(10);
  start_shards();
  for (int index = 0; index < 8; ++index) add_node(0, std::nullopt);
  get_driver().log_in(character);
  cluster.run_for(5s);
  const Instant pause_time = cluster.get_scheduler().get_time();

  for (const auto& [id, session] : find_authority(3)->get_metadata().sessions) {
    (*std::ranges::find(nodes, session.node_name(), &SimulatedHost::get_address))->pause();
  }
  for (std::uint32_t shard = 0; shard < shard_count; ++shard) find_leader(shard)->host->pause();

  EXPECT_EQ(run_action(character, {}, "chat { text: 'back' }"), proto::RESULT_OK);
  EXPECT_LT((cluster.get_scheduler().get_time() - pause_time) / 1ms, 2'000);
}

}  // namespace
}  // namespace nimbara
