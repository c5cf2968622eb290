// A change of owner that spans a slot boundary costs neither a move nor an action a second slot.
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

}  // namespace
}  // namespace nimbara
