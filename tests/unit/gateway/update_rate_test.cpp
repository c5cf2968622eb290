// While a gateway has spare CPU time, a client on a fast link gets every required update.
#include "tests/unit/gateway/district_fixture.h"

namespace nimbara {
namespace {

using Event = ConnectionEvent::Type;

class UpdateRateTest : public DistrictFixture {
 protected:
  Player& add_walker(const Pose& pose, std::size_t shard) {
    Player& player = log_in_at(std::to_string(players_.size()), pose, shard);
    player.post_command([](Client& client) { client.send_move({0, 100, 0}, 0); });
    return player;
  }

  // Returns the steps of `id` after `first_tick` that `viewer` has not got, up to its latest one.
  static std::size_t count_missed_steps(const Player& viewer, ObjectId id, Tick first_tick) {
    std::set<Tick> ticks;
    for (const ObjectUpdate& update : viewer.updates.at(id)) {
      if (update.tick > first_tick) ticks.insert(update.tick);
    }
    EXPECT_FALSE(ticks.empty());
    return ticks.empty() ? 1 : to_number(*ticks.rbegin()) - to_number(first_tick) - ticks.size();
  }

  static std::size_t count_missed_own_steps(const Player& player, Tick first_tick) {
    return count_missed_steps(player, player.get_client().get_character(), first_tick);
  }

  [[nodiscard]] Tick get_tick() const {
    return players_.front().get_client().get_private_state().tick;
  }
};

// A round takes 16 ms.
TEST_F(UpdateRateTest, LateFeedOfOneShardCostsNoShardAStep) {
  SimulatedHost& gateway = add_gateway();
  for (int index = 0; index < 7; ++index) add_walker(make_pose(-2'000, index), 0);
  add_walker(make_pose(2'000, 0), 1);
  gateway.send_duration = 2ms;
  shard_hosts_[1]->network_delay = {200ms, 200ms};
  cluster_.run_for(2s);
  const Tick first_tick = get_tick();
  cluster_.run_for(5s);
  for (const Player& player : players_) EXPECT_EQ(count_missed_own_steps(player, first_tick), 0U);
}

// The killed gateway has most of the players, and a frame costs 0.1 ms.
TEST_F(UpdateRateTest, RepeatedLossOfAnotherGatewayCostsNoStep) {
  SimulatedHost& survivor = add_gateway();
  const ObjectId npc = get_log().add_object(proto::KIND_NPC_PEDESTRIAN, make_pose(-5, 5, 0, 0.1));
  const Player& resident = add_walker(make_pose(-5, 0), 0);
  SimulatedHost& victim = add_gateway();
  survivor.send_duration = victim.send_duration = 100us;
  for (int index = 0; index < 60; ++index) add_walker(make_pose(-5 - index % 8, index / 8.0), 0);
  cluster_.run_for(1s);
  const Tick first_tick = get_tick();
  for (int kill = 0; kill < 5; ++kill) {
    ASSERT_TRUE(cluster_.run_until(
        [&] { return victim.get_process<Gateway>()->get_session_count() >= 20; }, 60s));
    victim.kill();
    cluster_.run_for(500ms);
    victim.restart();
    cluster_.run_for(5'500ms);
  }
  EXPECT_EQ(resident.count_events(Event::switched), 0U);
  EXPECT_EQ(count_missed_own_steps(resident, first_tick), 0U);
  EXPECT_EQ(count_missed_steps(resident, npc, first_tick), 0U);
}

// The client reads and acknowledges up to 200 ms late, in a view of 100 kB/s.
TEST_F(UpdateRateTest, ObjectEntersTheViewOfALaggingClientInTime) {
  add_gateway();
  for (int index = 0; index < 1'500; ++index) {
    get_log().add_object(proto::KIND_NPC_PEDESTRIAN,
                         make_pose(-2'060 + index % 40 * 3, 0.075 * index - 60, 0.1 * (index % 7),
                                   0.1 * (index % 5)));
  }
  const Player& player = add_walker(make_pose(-2'000, 0), 0);
  for (int trial = 0; trial < 20; ++trial) {
    const ObjectId shop = get_log().add_object(proto::KIND_SHOP, make_pose(-2'000, 90));
    for (int pause = 0; pause < 2; ++pause) {
      player.host->pause();
      cluster_.run_for(200ms + trial * 1ms);
      player.host->resume();
      cluster_.run_for(50ms);
    }
    EXPECT_NE(player.get_client().find_object(shop), nullptr) << trial;
  }
}

// 4,000 objects are within 1.5 m of the near set's edge.
TEST_F(UpdateRateTest, PackedCrowdLeavesTheDownlinkToTheOtherTiers) {
  add_gateway();
  for (int index = 0; index < 4'000; ++index) {
    get_log().add_object(proto::KIND_NPC_PEDESTRIAN,
                         make_pose(-2'001 + index % 64 / 32.0, index / 2'000.0 - 1, 0, 0.1));
  }
  const ObjectId npc = get_log().add_object(proto::KIND_NPC_PEDESTRIAN, make_pose(-2'000, 50, 1));
  const Player& player = add_walker(make_pose(-2'000, 0), 0);
  cluster_.run_for(2s);
  const std::size_t initial_count = player.updates.at(npc).size();
  cluster_.run_for(3s);
  EXPECT_GE(player.updates.at(npc).size() - initial_count, 15U);
}

// Only the eight players in the west move. Their frames need over one CPU, and the others'
// heartbeats 60% of one.
TEST_F(UpdateRateTest, WorkersShareTheSessionsOfOneCrowd) {
  SimulatedHost& gateway = start_gateway(
      {.replica_addresses = {"log:1"}, .worker_count = 2, .min_worker_connection_count = 1},
      /*is_advertised=*/false);
  for (int index = 0; index < 8; ++index) add_walker(make_pose(-3'000, index), 0);
  for (int index = 0; index < 8; ++index)
    log_in_at("idle" + std::to_string(index), make_pose(-900, index), 0);
  cluster_.run_for(5s);
  gateway.send_duration = 6'500us;
  cluster_.run_for(20s);
  const Tick first_tick = get_tick();
  cluster_.run_for(5s);
  EXPECT_EQ(count_missed_own_steps(players_.front(), first_tick), 0U);
}

// The cloud machines of docs/operations/scaling.md lost over 20% of their CPU time to the
// hypervisor. If the rest is too little, frames skip steps, and the clock keeps its rate.
TEST_F(UpdateRateTest, KnownDefectBusyGatewayWithStolenCpuTimeSkipsSteps) {
  SimulatedHost& gateway = add_gateway();
  for (int index = 0; index < 60; ++index) add_walker(make_pose(-5 - index % 8, index / 8.0), 0);
  const auto measure_missed_steps = [&](Duration send_duration, Duration pause_duration) {
    gateway.send_duration = send_duration;
    cluster_.run_for(1s);
    const Tick first_tick = get_tick();
    for (int pause_count = 0; pause_count < 10; ++pause_count) {
      gateway.pause();
      cluster_.run_for(pause_duration);
      gateway.resume();
      cluster_.run_for(390ms - pause_duration);
    }
    return count_missed_own_steps(players_.front(), first_tick);
  };
  EXPECT_EQ(measure_missed_steps(400us, 80ms), 0U);
  EXPECT_EQ(measure_missed_steps(700us, 0ms), 0U);
  EXPECT_GT(measure_missed_steps(700us, 80ms), 0U);
}

}  // namespace
}  // namespace nimbara
