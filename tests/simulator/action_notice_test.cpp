// A saved action is shown to its parties and near observers before the next step.
#include "tests/simulator/scripted_city.h"

namespace nimbara {
namespace {

// The parameter is the time in ms from a saved step until the purchase.
class ActionNoticeTest : public testing::TestWithParam<int> {
 protected:
  ActionNoticeTest() {
    city_.place_object(shop_, 41, -50);
    city_.place_object(buyer_, 40, -50);
    city_.place_object(near_observer_, 60, -50);
    city_.place_object(far_observer_, 100, -50);
    city_.cluster.run_for(4s);
    city_.run_command(city_.players[0], [](SimulatedPlayer& player) { player.send_move({}); });
    city_.wait_until("a saved move",
                     [&] { return city_.get_object(buyer_).last_move_sequence == 1; });
    city_.cluster.run_for(1ms * GetParam());
  }
  void TearDown() override { city_.expect_no_violations(); }

  [[nodiscard]] std::uint64_t get_shown_action_sequence(std::size_t player_index) {
    return city_.players[player_index]
        .get_process()
        .get_client()
        .find_object(buyer_)
        ->last_action_sequence;
  }

  WorldBuilder builder_ = make_uniform_world();
  ObjectId buyer_ = builder_.add_character(make_pose(100, 100), 100);
  ObjectId near_observer_ = builder_.add_character(make_pose(100, 102), 0);
  ObjectId far_observer_ = builder_.add_character(make_pose(100, 104), 0);
  ObjectId shop_ = builder_.add_shop(make_pose(100, 110), 0);
  ObjectId item_ = builder_.add_item(shop_, 10);
  ScriptedCity city_{1,
                     builder_.get_world(),
                     {buyer_, near_observer_, far_observer_},
                     CityOptions{.node_count = 2, .notice_batch_count = 48}};
};

TEST_P(ActionNoticeTest, PurchaseIsShownWithin15Ms) {
  const Instant start_time = city_.cluster.get_scheduler().get_time();
  const std::uint64_t sequence =
      city_.send_action(city_.players[0], make_item_action(shop_, "buy", item_));
  city_.wait_until("both notices", [&] {
    return get_shown_action_sequence(0) == sequence && get_shown_action_sequence(1) == sequence;
  });
  EXPECT_LT(city_.cluster.get_scheduler().get_time() - start_time, 15ms);
  EXPECT_LT(get_shown_action_sequence(2), sequence);
  EXPECT_EQ(city_.wait_for_result(city_.players[0], sequence), proto::RESULT_OK);
}

INSTANTIATE_TEST_SUITE_P(, ActionNoticeTest, testing::Range(5, 35, 6));

}  // namespace
}  // namespace nimbara
