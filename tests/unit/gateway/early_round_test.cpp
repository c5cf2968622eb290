// A frame waits only for the partitions that it shows.
#include "tests/unit/gateway/district_fixture.h"

namespace nimbara {
namespace {

// One gateway serves a walking player far inside shard 0, and another far inside shard 1.
class EarlyRoundTest : public DistrictFixture {
 protected:
  void SetUp() override {
    gateway_ = &add_gateway();
    gateway_->network_delay = {};
    for (SimulatedHost* host : shard_hosts_) host->network_delay = {};
    west_ = &start_walker(-2'000, 0);
    east_ = &start_walker(2'000, 1);
    cluster_.run_for(1s);
  }

  Player& start_walker(double x_m, std::size_t shard) {
    Player& player = log_in_at(std::to_string(players_.size()), make_pose(x_m, 0), shard);
    player.host->network_delay = {};
    player.post_command([](Client& client) { client.send_move({1'000, 0, 0}, 0); });
    // A login ends at a step of shard 0. An import before that of shard 1 would advance its slot.
    cluster_.run_for(10ms);
    return player;
  }

  // Makes shard 1 step `delay` after shard 0, instead of 1 ms. Returns the time of shard 0's step.
  Instant run_late_step(Duration delay) {
    const Object& character = get_shard(0).get_object(west_->get_client().get_character());
    const auto wait_for_step = [&] {
      EXPECT_TRUE(
          cluster_.run_until([&, tick = character.tick] { return character.tick != tick; }, 1s));
    };
    wait_for_step();
    cluster_.run_for(45ms);
    shard_hosts_[1]->network_delay = {delay - 1ms, delay - 1ms};
    wait_for_step();
    const Instant step_time = gateway_->get_time();
    cluster_.run_for(40ms);
    shard_hosts_[1]->network_delay = {};
    return step_time;
  }

  SimulatedHost* gateway_ = nullptr;
  Player* west_ = nullptr;
  Player* east_ = nullptr;
};

TEST_F(EarlyRoundTest, LateShardDelaysOnlyItsOwnViewers) {
  const Instant step_time = run_late_step(7ms);
  EXPECT_GT(west_->last_frame_time, step_time);
  EXPECT_LT(west_->last_frame_time - step_time, 3ms);
  EXPECT_GE(east_->last_frame_time - step_time, 7ms);
  EXPECT_LT(east_->last_frame_time - step_time, 8ms);
}

// The eastern player has the largest view, so it is the first of a complete round.
TEST_F(EarlyRoundTest, AwaitedStepInterruptsALongEarlyRound) {
  for (int count = 0; count < 60; ++count)
    place_object(get_log().add_object(proto::KIND_PROP, make_pose(2'000, 5)), 1);
  while (players_.size() < 40) start_walker(-2'000, 0);
  cluster_.run_for(1s);
  gateway_->send_duration = 400us;
  const Instant step_time = run_late_step(5ms);
  EXPECT_LT(east_->last_frame_time - step_time, 8ms);
  for (const Player& player : players_) EXPECT_GT(player.last_frame_time, step_time);
}

TEST_F(EarlyRoundTest, ViewerOfBothShardsMissesNoStepOfEither) {
  Player& viewer = start_walker(-25, 0);
  const ObjectId west_npc = get_log().add_object(proto::KIND_PROP, make_pose(-20, 0, 0, 0.5));
  const ObjectId east_npc =
      place_object(get_log().add_object(proto::KIND_PROP, make_pose(1, 0, 0, 0.5)), 1);
  cluster_.run_for(1s);
  viewer.updates.clear();
  for (int count = 1; count <= 8; ++count) run_late_step(count * 1ms);
  for (const ObjectId id : {west_npc, east_npc}) {
    EXPECT_GE(viewer.updates[id].size(), 16U);
    for (const ObjectUpdate& update : viewer.updates[id])
      EXPECT_EQ(update.tick, get_successor(update.previous_tick));
  }
}

// The pause leaves the slots of shard 1 behind those of shard 0, and its ticks are ahead of both.
TEST_F(EarlyRoundTest, ShardWithALateClockUpdatesTheMidTier) {
  const ObjectId npc =
      place_object(get_log().add_object(proto::KIND_PROP, make_pose(2'060, 0, 1)), 1);
  get_shard(1).tick_lead = 1'000;
  shard_hosts_[1]->pause();
  cluster_.run_for(6s);
  shard_hosts_[1]->resume();
  east_->post_command([](Client& client) { client.send_move({}, 0); });
  // Their rounds would update every object.
  for (const std::size_t shard : {0, 2}) shard_hosts_.at(shard)->pause();
  cluster_.run_for(2s);
  east_->updates.clear();
  cluster_.run_for(2s);
  EXPECT_GE(east_->updates[npc].size(), 10U);
}

}  // namespace
}  // namespace nimbara
