// A change of owner that spans a slot boundary costs neither a move nor an action a second slot,
// and costs no object a step.
#include "tests/simulator/scripted_city.h"

namespace nimbara {
namespace {

// The parameter is the time in ms from a saved step until the change starts.
class MissedStepTest : public testing::TestWithParam<int> {
 protected:
  MissedStepTest() {
    city_.place_object(shop_, 1, -50);
    city_.place_object(buyer_, -1, -50);
    for (const auto& replica : city_.replicas) replica.host->network_delay = {1ms, 1ms};
    city_.cluster.run_for(4s);
    send_move();
    wait_for_move();
    send_move();
    city_.cluster.run_for(1ms * GetParam());
  }
  void TearDown() override { city_.expect_no_violations(); }

  [[nodiscard]] Instant get_time() { return city_.cluster.get_scheduler().get_time(); }
  void send_move() {
    move_time_ = get_time();
    ++move_count_;
    city_.run_command(city_.players[0], [](SimulatedPlayer& player) {
      player.send_move({0, 1'000, 0});
    });
  }
  // Returns the time from send_move until the log has saved the move.
  Duration wait_for_move() {
    city_.wait_until("a saved move",
                     [&] { return city_.get_object(buyer_).last_move_sequence == move_count_; });
    return get_time() - move_time_;
  }
  std::uint64_t send_purchase() {
    EXPECT_NE(city_.find_owner(buyer_), city_.find_owner(shop_));
    return city_.send_action(city_.players[0], make_item_action(shop_, "buy", item_));
  }

  WorldBuilder builder_ = make_uniform_world();
  ObjectId buyer_ = builder_.add_character(make_pose(100, 100), 100);
  ObjectId shop_ = builder_.add_shop(make_pose(100, 110), 0);
  ObjectId item_ = builder_.add_item(shop_, 10);
  ScriptedCity city_{1, builder_.get_world(), {buyer_}};
  Instant move_time_;
  std::uint64_t move_count_ = 0;
};

TEST_P(MissedStepTest, CrossOwnerPurchaseIsShownWithoutAnotherStep) {
  const Instant start_time = get_time();
  EXPECT_EQ(city_.wait_for_result(city_.players[0], send_purchase()), proto::RESULT_OK);
  EXPECT_LT(get_time() - start_time, 58ms);
}

TEST_P(MissedStepTest, CatchUpStepAppliesTheMoveOfTheFormerOwner) {
  send_purchase();
  EXPECT_LT(wait_for_move(), 70ms);
}

TEST_P(MissedStepTest, SuccessorOfKilledNodeTakesTheMissedStep) {
  city_.find_owner(buyer_)->kill();
  EXPECT_LT(wait_for_move(), 80ms);
}

INSTANTIATE_TEST_SUITE_P(, MissedStepTest, testing::Range(34, 50, 2));

// The parameter is the duration in ms for which the node of the grapple's target is paused.
using PausedDestinationTest = testing::TestWithParam<int>;

// Both characters walk north at the same speed, so a lost or repeated step changes their offset.
TEST_P(PausedDestinationTest, CrossOwnerGrappleKeepsTheStepCountOfBothCharacters) {
  for (const std::size_t actor_index : {0, 1}) {
    SCOPED_TRACE(actor_index);
    WorldBuilder builder = make_uniform_world();
    const std::vector<ObjectId> characters{builder.add_character(make_pose(100, 100), 0),
                                           builder.add_character(make_pose(100, 110), 0),
                                           builder.add_character(make_pose(100, 120), 0)};
    ScriptedCity city(1, builder.get_world(), characters);
    city.place_object(characters[0], -0.5, -50);
    city.place_object(characters[1], 0.5, -50);
    city.cluster.run_for(4s);
    for (const std::size_t index : {0, 1}) {
      city.run_command(city.players[index], [](SimulatedPlayer& player) {
        player.send_move({0, 1'000, 0});
      });
    }
    const ObjectId actor = characters[actor_index];
    const ObjectId target = characters[1 - actor_index];
    const auto measure_offset = [&] {
      city.cluster.run_for(500ms);
      const Vector3 position = city.get_object(actor).pose.position;
      city.wait_until("a saved step",
                      [&] { return city.get_object(actor).pose.position != position; });
      city.cluster.run_for(25ms);
      return city.get_object(target).pose.position.y - city.get_object(actor).pose.position.y;
    };
    const std::int32_t expected_offset = measure_offset();

    SimulatedHost* destination = city.find_owner(target);
    ASSERT_NE(destination, city.find_owner(actor));
    destination->pause();
    city.cluster.run_for(1ms * GetParam() - 30ms);
    const std::uint64_t sequence =
        city.send_action(city.players[actor_index], make_action(target, "grapple {}"));
    city.cluster.run_for(30ms);
    destination->resume();
    ASSERT_EQ(city.wait_for_result(city.players[actor_index], sequence), proto::RESULT_OK);

    EXPECT_EQ(measure_offset(), expected_offset);
    city.expect_no_violations();
  }
}

INSTANTIATE_TEST_SUITE_P(, PausedDestinationTest, testing::Values(70, 120, 170));

}  // namespace
}  // namespace nimbara
