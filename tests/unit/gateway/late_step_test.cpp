// Steps that arrive late and in bursts cost a client no required update.
#include "tests/unit/gateway/district_fixture.h"

namespace nimbara {
namespace {

// Shard 0 is late. A round takes over 30% of a slot, so one late round exhausts the slot's budget.
class LateStepTest : public DistrictFixture {
 protected:
  LateStepTest() {
    for (int index = 0; index < 4; ++index) add_walker(make_pose(-10, index), 0);
    for (int index = 0; index < 4; ++index) add_walker(make_pose(10, index), 1);
    gateway_.send_duration = 2ms;
  }

  void add_walker(const Pose& pose, std::size_t shard) {
    const Player& player = log_in_at(std::to_string(players_.size()), pose, shard);
    player.post_command([](Client& client) { client.send_move({0, 100, 0}, 0); });
  }

  // Delays the messages of shard 0 by up to 110 ms, in their order.
  void run_with_late_steps() {
    cluster_.run_for(1s);
    for (Player& player : players_) player.updates.clear();
    log_host_.network_delay = {0ms, 110ms};
    cluster_.run_for(30s);
  }

  // Returns the most steps between two successive updates of `id`.
  static std::uint64_t find_longest_interval(const Player& viewer, ObjectId id) {
    const std::vector<ObjectUpdate>& updates = viewer.updates.at(id);
    EXPECT_GT(updates.size(), 50U);
    std::uint64_t interval = 0;
    for (std::size_t index = 1; index < updates.size(); ++index) {
      interval =
          std::max(interval, to_number(updates[index].tick) - to_number(updates[index - 1].tick));
    }
    return interval;
  }

  SimulatedHost& gateway_ = add_gateway();
};

TEST_F(LateStepTest, NearSetsOnBothSidesOfABorderGetEveryStep) {
  run_with_late_steps();
  for (const Player& viewer : players_) {
    for (const Player& actor : players_)
      EXPECT_EQ(find_longest_interval(viewer, actor.get_client().get_character()), 1U);
  }
}

TEST_F(LateStepTest, OuterTiersKeepTheirIntervals) {
  const ObjectId npc = get_log().add_object(proto::KIND_NPC_PEDESTRIAN, make_pose(-70, 0, 0, 0.1));
  const ObjectId vehicle =
      get_log().add_object(proto::KIND_PLAYER_VEHICLE, make_pose(-250, 0, 0, 0.1));
  run_with_late_steps();
  for (const Player& viewer : players_) {
    EXPECT_EQ(find_longest_interval(viewer, npc), 4U);
    EXPECT_LE(find_longest_interval(viewer, vehicle), 10U);
  }
}

TEST_F(LateStepTest, GroupArrivesAtEveryTickInOneFrame) {
  const ObjectId near = get_log().add_object(proto::KIND_NPC_PEDESTRIAN, make_pose(-15, 0, 0, 0.1));
  const ObjectId far = get_log().add_object(proto::KIND_NPC_PEDESTRIAN, make_pose(-60, 0, 0, 0.1));
  get_log().link_objects(near, far);
  cluster_.run_for(1s);
  Player& viewer = players_.back();
  viewer.on_frame = [&] {
    EXPECT_EQ(viewer.get_client().find_object(near)->tick,
              viewer.get_client().find_object(far)->tick);
  };
  run_with_late_steps();
  viewer.on_frame = nullptr;
  EXPECT_EQ(find_longest_interval(viewer, far), 1U);
}

TEST_F(LateStepTest, NearViewerGetsThePostureOfEveryStep) {
  const ObjectId actor = players_.front().get_client().get_character();
  Player& viewer = players_.back();
  std::set<std::string> saved_postures;
  std::set<std::string> shown_postures;
  get_log().on_step = [&](Tick tick) {
    saved_postures.insert(to_proto(get_log().get_object(actor).posture).SerializeAsString());
    players_.front().post_command([=](Client& client) {
      client.set_posture(to_proto(Posture(0, 0, std::to_string(to_number(tick)))));
      client.send_move({0, 100, 0}, 0);
    });
  };
  viewer.on_frame = [&] {
    shown_postures.insert(viewer.get_client().get_posture(actor).SerializeAsString());
  };
  run_with_late_steps();
  get_log().on_step = nullptr;
  cluster_.run_for(1s);
  viewer.on_frame = nullptr;
  EXPECT_GT(saved_postures.size(), 400U);
  EXPECT_EQ(std::ranges::count_if(
                saved_postures, [&](const auto& bytes) { return !shown_postures.contains(bytes); }),
            0);
}

// The frames of all sessions take a whole slot, so the gateway takes the delay for its own backlog.
TEST_F(LateStepTest, LaggingShardCoalescesOnlyTheStepsOfItsOwnPlayers) {
  const ObjectId npc = get_log().add_object(proto::KIND_NPC_PEDESTRIAN, make_pose(-70, 0, 0, 0.1));
  gateway_.send_duration = 6ms;
  log_host_.network_delay = {200ms, 200ms};
  cluster_.run_for(3s);
  for (Player& player : players_) player.updates.clear();
  cluster_.run_for(20s);
  const Player& lagging = players_.front();
  const Player& timely = players_.back();
  EXPECT_EQ(find_longest_interval(timely, timely.get_client().get_character()), 1U);
  EXPECT_THAT(find_longest_interval(lagging, lagging.get_client().get_character()),
              testing::AllOf(testing::Ge(3U), testing::Le(5U)));
  EXPECT_LE(find_longest_interval(lagging, npc), 8U);
}

}  // namespace
}  // namespace nimbara
