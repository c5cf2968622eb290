// A takeover or a handoff changes no step of an NPC, whatever else fails meanwhile.
#include "tests/simulator/scripted_city.h"

namespace nimbara {
namespace {

// The parameter is the time in 100 µs from the first failure to the second.
class DoubleFailureStepTest : public testing::TestWithParam<int> {
 protected:
  DoubleFailureStepTest() {
    const auto attach = fmt::format("attach_object {{ parent: {} }}", to_number(coupled_npc_));
    EXPECT_EQ(city_.run_action(city_.players[0], make_action(trailer_, attach)), proto::RESULT_OK);
    city_.cluster.run_for(4s);
    initial_lead_ = measure_lead();
    owner_ = city_.find_owner(free_npc_);
    leader_ = city_.find_leader()->host;
    city_.wait_until("an early step", [&] { return get_tick(free_npc_) > get_tick(coupled_npc_); });
  }
  void TearDown() override {
    city_.cluster.run_for(3s);
    EXPECT_EQ(measure_lead(), initial_lead_);
  }

  [[nodiscard]] Tick get_tick(ObjectId id) { return city_.get_object(id).tick; }
  std::int32_t measure_lead() {
    city_.wait_until("an early step", [&] { return get_tick(free_npc_) > get_tick(coupled_npc_); });
    city_.wait_until("a whole step", [&] { return get_tick(free_npc_) <= get_tick(coupled_npc_); });
    return city_.get_object(free_npc_).pose.position.x -
           city_.get_object(coupled_npc_).pose.position.x;
  }
  void wait_for_second_failure() { city_.cluster.run_for(100us * GetParam()); }

  WorldBuilder builder_ = make_uniform_world();
  ObjectId player_ = builder_.add_character(make_pose(100, 100), 0);
  ObjectId trailer_ = builder_.add_root(proto::KIND_CONTAINER, make_pose(100, 100));
  ObjectId free_npc_ = builder_.add_driving_npc(make_pose(100, 100), make_pose(200, 100), 100);
  // It never steps early.
  ObjectId coupled_npc_ = builder_.add_driving_npc(make_pose(100, 100), make_pose(200, 100), 100);
  ScriptedCity city_{1, builder_.get_world(), {player_}};
  std::int32_t initial_lead_ = 0;
  SimulatedHost* owner_ = nullptr;
  SimulatedHost* leader_ = nullptr;
};

TEST_P(DoubleFailureStepTest, NodeFailsBeforeLeader) {
  owner_->kill();
  wait_for_second_failure();
  leader_->kill();
}

TEST_P(DoubleFailureStepTest, LeaderFailsBeforeNode) {
  leader_->kill();
  wait_for_second_failure();
  owner_->kill();
}

TEST_P(DoubleFailureStepTest, SuccessorPausesBeyondItsCatchUp) {
  SimulatedHost* successor = city_.nodes[city_.nodes[0] == owner_ ? 1 : 0];
  owner_->kill();
  wait_for_second_failure();
  successor->pause();
  leader_->pause();  // So that the successor keeps its session.
  city_.cluster.run_for(320ms);
  successor->resume();
  leader_->resume();
}

INSTANTIATE_TEST_SUITE_P(, DoubleFailureStepTest,
                         testing::Values(0, 2, 4, 6, 9, 12, 16, 22, 30, 50, 100, 200, 450, 550));

// The parameter is the time in ms for which the followers can't elect a leader.
using LostGrantStepTest = testing::TestWithParam<int>;

TEST_P(LostGrantStepTest, PlannedHandoffChangesNoStep) {
  WorldBuilder builder = make_uniform_world();
  const ObjectId crossing_npc =
      builder.add_driving_npc(make_pose(150, 150), make_pose(500, 500), 20'000);
  const ObjectId reference_npc =
      builder.add_driving_npc(make_pose(10, 10), make_pose(360, 360), 20'000);
  ScriptedCity city(1, builder.get_world(), {});
  const auto measure_lead = [&] {
    city.wait_until("equal ticks", [&] {
      return city.get_object(crossing_npc).tick == city.get_object(reference_npc).tick;
    });
    return city.get_object(crossing_npc).pose.position.x -
           city.get_object(reference_npc).pose.position.x;
  };
  city.cluster.run_for(1s);
  const std::int32_t initial_lead = measure_lead();
  const Epoch epoch = city.get_object(crossing_npc).epoch;
  city.wait_until("the handoff", [&] { return city.get_object(crossing_npc).epoch > epoch; });

  SimulatedHost& leader = *city.find_leader()->host;
  city.cluster.get_network().block(leader, *city.find_owner(crossing_npc));
  for (const SimulatedCity::Replica& replica : city.replicas) replica.host->pause();
  leader.kill();
  city.cluster.run_for(1ms * GetParam());
  for (const SimulatedCity::Replica& replica : city.replicas) replica.host->resume();
  city.cluster.run_for(2s);

  // A step is 0.7 m along each axis, and the rounding of the two routes is equal.
  EXPECT_EQ(measure_lead(), initial_lead);
}

INSTANTIATE_TEST_SUITE_P(, LostGrantStepTest, testing::Values(0, 30, 60, 110));

}  // namespace
}  // namespace nimbara
