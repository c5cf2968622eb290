// A character that players of several districts keep pulling into their shards.
#include "operations/launcher/world_division.h"
#include "tests/simulator/scripted_city.h"

namespace nimbara {
namespace {

class ContendedCharacterTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  using Player = SimulatedCity::Player;

  static constexpr std::size_t shard_count = 4;
  static constexpr std::size_t max_seal_count_per_action = 3;

  // Each district has an operator. The vehicle is too far from three of them to visit, so it is
  // lent.
  proto::CreateWorld make_world() {
    for (const Pose& pose :
         {make_pose(464, 464), make_pose(560, 464), make_pose(464, 560), make_pose(560, 560)}) {
      operator_ids_.push_back(builder_.add_character(pose, 0));
    }
    proto::CreateWorld world = builder_.get_world();
    define_districts(*world.mutable_definition(), shard_count);
    assign_first_shards(world);
    return world;
  }

  void SetUp() override {
    city_.add_player(character_);
    for (const ObjectId id : operator_ids_) city_.add_player(id);
    ASSERT_TRUE(city_.cluster.run_until(
        [&] {
          return std::ranges::all_of(
              city_.players, [](const Player& player) { return player.get_process().is_active(); });
        },
        10s));
    for (const auto& replica : city_.replicas) replica.host->background_delay = {40ms, 80ms};
    for (std::size_t index = 1; index < city_.players.size(); ++index)
      repeat_teleport(city_.players[index]);
  }

  void TearDown() override {
    is_contended_ = false;
    EXPECT_THAT(city_.drain_and_check(), testing::IsEmpty());
  }

  // Teleports the character again whenever the previous teleport has its result.
  void repeat_teleport(const Player& player) {
    if (!is_contended_) return;
    player.host->post([this, &player] {
      if (player.get_process().has_all_results())
        player.get_process().send_action(make_teleport_action(character_, center_));
    });
    Scheduler& scheduler = city_.cluster.get_scheduler();
    scheduler.schedule(scheduler.get_time() + 10ms, [this, &player] { repeat_teleport(player); });
  }

  [[nodiscard]] std::size_t count_seals() const {
    std::size_t seal_count = 0;
    for (const ShardId shard : city_.list_shards()) {
      for (const proto::DumpEntry& entry : city_.get_log(shard).get_dump()) {
        seal_count += std::ranges::count(entry.departures(), to_number(character_),
                                         &proto::Tombstone::object);
      }
    }
    return seal_count;
  }

  void expect_bounded_wait(const proto::Action& action) {
    const std::size_t initial_seal_count = count_seals();
    city_.cluster.run_for(2s);
    const std::size_t seal_count = count_seals();
    ASSERT_GE(seal_count - initial_seal_count, 3U);
    const Player& player = city_.players.front();
    player.host->post([&player, action] { player.get_process().send_action(action); });
    EXPECT_TRUE(city_.cluster.run_until(
        [&] { return player.get_process().find_result(1).has_value(); }, 5s));
    EXPECT_EQ(player.get_process().find_result(1), proto::RESULT_OK);
    EXPECT_LE(count_seals() - seal_count, max_seal_count_per_action);
  }

  const Pose center_ = make_pose(512, 512);
  WorldBuilder builder_{1'024};
  const ObjectId character_ = builder_.add_character(center_, 0);
  const ObjectId vehicle_ = builder_.add_root(proto::KIND_PLAYER_VEHICLE, make_pose(20, 20));
  std::vector<ObjectId> operator_ids_;
  bool is_contended_ = true;
  SimulatedCity city_{GetParam(),
                      make_world(),
                      {.node_count = shard_count, .gateway_count = 1, .are_nodes_pinned = true}};
};

TEST_P(ContendedCharacterTest, ActionFromASlowGatewayRuns) {
  city_.gateways.front()->network_delay = {60ms, 80ms};
  expect_bounded_wait(make_teleport_action({}, center_));
}

TEST_P(ContendedCharacterTest, ActionWithAPartyInAnotherShardRuns) {
  expect_bounded_wait(make_teleport_action(vehicle_, make_pose(22, 22)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ContendedCharacterTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace nimbara
