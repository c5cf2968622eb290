// Slow scripts under the real coordinator.
#include "tests/unit/districts/district_city.h"
#include "tests/unit/script/test_content.h"

namespace nimbara {
namespace {

// Each timer spends 25 ms of simulated time in every step.
constexpr Duration instruction_duration = 5us;
constexpr const char* source = R"(
  nimbara.on_timer('spin', function() for _ = 1, 5000 do end end)
  nimbara.define_action('set_timer_count', function(actor, count)
    for index = 1, 40 do nimbara.cancel_timer(actor, 'spin', tostring(index)) end
    for index = 1, count do nimbara.set_timer(actor, 'spin', 0, {key = tostring(index), interval = 0}) end
  end))";

class ScriptOverloadTest : public testing::Test, protected DistrictCity {
 protected:
  ScriptOverloadTest() {
    set_content(script::make_content(source));
    // A crowd elsewhere, which the first cuts divide.
    for (int index = 0; index < 8; ++index)
      add_character(0, make_pose(700 + 30 * index, 700 + 30 * index));
    start_city();
    observe_record = [this](const Authority& /*authority*/, const proto::Record& record,
                            const ApplyResult& /*result*/) {
      if (record.takeover().reason() == proto::Takeover::REASON_TIMEOUT) ++timeout_count_;
    };
  }
  void TearDown() override {
    EXPECT_THAT(rejections, testing::IsEmpty());
    EXPECT_EQ(timeout_count_, 0);
  }

  std::uint32_t set_timer_count(int count) {
    return run_action(
        actor_, {},
        fmt::format("script {{ name: 'set_timer_count' arguments {{ integer: {} }} }}", count));
  }

  // Returns the displacement over 5 s, divided by that at the full clock rate.
  double measure_clock_rate(ObjectId id) {
    get_driver().set_velocity(id, {0, 200, 0});
    cluster.run_for(1s);
    const std::int32_t start_y = find_object(id)->pose.position.y;
    cluster.run_for(5s);
    return to_meters(find_object(id)->pose.position.y - start_y);
  }

  const ObjectId actor_ = add_character(0, make_pose(200, 200));
  const ObjectId bystander_ = add_character(0, make_pose(330, 200));
  int timeout_count_ = 0;
};

TEST_F(ScriptOverloadTest, HandlerLoadSlowsOnlyItsRegionDownToTheFloor) {
  for (int count = 0; count < 2; ++count) add_node(0, ShardId{0});
  for (SimulatedHost* node : nodes) node->script_instruction_duration = instruction_duration;
  cluster.run_for(3s);
  ASSERT_EQ(find_object(actor_)->partition, find_object(bystander_)->partition);

  ASSERT_EQ(set_timer_count(5), proto::RESULT_OK);
  wait_until([&] { return find_object(actor_)->session != find_object(bystander_)->session; }, 5s);
  EXPECT_NEAR(measure_clock_rate(bystander_), 1, 0.02);
  EXPECT_NEAR(measure_clock_rate(actor_), 0.45, 0.06);

  ASSERT_EQ(set_timer_count(40), proto::RESULT_OK);
  EXPECT_THAT(measure_clock_rate(actor_), testing::AllOf(testing::Ge(0.10), testing::Le(0.125)));
  EXPECT_NEAR(measure_clock_rate(bystander_), 1, 0.02);

  ASSERT_EQ(set_timer_count(0), proto::RESULT_OK);
  EXPECT_NEAR(measure_clock_rate(actor_), 1, 0.02);
  for (const ObjectId id : {actor_, bystander_})
    EXPECT_EQ(find_object(id)->data->input().login_epoch(), 1U);
}

TEST_F(ScriptOverloadTest, LongestHandlersKeepTheClockAboveTheFloor) {
  nodes[0]->script_instruction_duration = 4 * instruction_duration;
  ASSERT_EQ(set_timer_count(40), proto::RESULT_OK);
  for (int count = 0; count < 3; ++count) EXPECT_GE(measure_clock_rate(actor_), 0.10);
}

TEST_F(ScriptOverloadTest, NodeGetsNoPartitionBeforeItsScriptsHaveLoaded) {
  nodes[0]->kill();
  nodes[0]->background_delay = {2s, 2s};
  nodes[0]->restart();
  EXPECT_EQ(set_timer_count(0), proto::RESULT_OK);
}

}  // namespace
}  // namespace nimbara
