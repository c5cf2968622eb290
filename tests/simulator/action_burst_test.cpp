// Many players' costly actions delay no cheap action by over 1.5 s, also if their handlers wait
// once.
#include <ranges>

#include "tests/simulator/open_loop_load.h"
#include "tests/unit/script/test_content.h"

namespace nimbara {
namespace {

using script::make_script_action;

// `work` takes about 900,000 instructions, and a lookup 10,000.
constexpr auto source = R"(
  local function work() for _ = 1, 900000 do end end
  nimbara.define_action('nothing', function() end)
  nimbara.define_action('work', work)
  nimbara.define_action('look_up', function() nimbara.find_by_key('absent') end)
  nimbara.define_action('work_and_look_up', function() work() nimbara.find_by_key('absent') end)
  nimbara.define_action('look_up_often', function()
    for _ = 1, 180000 do end
    for index = 1, 6 do nimbara.find_by_key('absent' .. index) end
  end)
  nimbara.define_action('look_up_and_work', function() nimbara.find_by_key('absent') work() end))";

class ActionBurstTest : public testing::Test {
 protected:
  // The first player is the bystander. One node has all partitions, of which there are 1 or 4.
  void start_city(std::size_t player_count, Duration work_duration,
                  bool is_bystander_privileged = false, std::size_t partition_count = 1) {
    WorldBuilder builder = make_uniform_world();
    std::vector<ObjectId> characters(player_count);
    for (std::size_t index = 0; index < player_count; ++index) {
      const std::size_t corner = index % partition_count;
      characters[index] =
          builder.add_character(make_pose(corner % 2 == 0 ? 50 : 450, corner < 2 ? 50 : 450), 0);
    }
    proto::CreateWorld world = builder.get_world();
    world.mutable_definition()->set_content(script::make_content(source).SerializeAsString());
    city_.emplace(/*seed=*/1, world, std::vector<ObjectId>{}, /*node_count=*/partition_count);
    for (const ObjectId id : characters)
      city_->add_player(id, is_bystander_privileged && id == characters.front());
    for (SimulatedHost* node : city_->nodes | std::views::drop(1)) node->kill();
    city_->cluster.run_for(3s);
    EXPECT_EQ(city_->get_authority().get_metadata().map.partitions_size(), partition_count);
    city_->nodes[0]->script_instruction_duration = work_duration / 900'000;
  }

  // The others send one action `burst_name` each. Until they have their results, the bystander
  // sends one action `name` after the other. Returns its longest wait.
  Duration measure_bystander_wait(const std::string& burst_name, const std::string& name) {
    const auto others = city_->players | std::views::drop(1);
    for (const SimulatedCity::Player& player : others)
      EXPECT_EQ(city_->send_action(player, make_script_action(burst_name)), 1U);
    const auto has_result = [](const SimulatedCity::Player& player) {
      return player.get_process().find_result(1).has_value();
    };
    Duration max_wait{};
    while (!std::ranges::all_of(others, has_result)) {
      city_->cluster.run_for(200ms);
      const Instant send_time = city_->cluster.get_scheduler().get_time();
      EXPECT_EQ(city_->run_action(city_->players[0], make_script_action(name)), proto::RESULT_OK);
      max_wait = std::max(max_wait, city_->cluster.get_scheduler().get_time() - send_time);
    }
    for (const SimulatedCity::Player& player : others)
      EXPECT_EQ(player.get_process().find_result(1), proto::RESULT_OK);
    return max_wait;
  }

  std::optional<ScriptedCity> city_;
};

TEST_F(ActionBurstTest, BystanderSkipsAnsweredLookups) {
  start_city(100, 100ms);
  EXPECT_LT(measure_bystander_wait("look_up_and_work", "nothing"), 1500ms);
}

TEST_F(ActionBurstTest, BystandersRerunSkipsAnsweredLookups) {
  start_city(100, 100ms);
  EXPECT_LT(measure_bystander_wait("look_up_and_work", "look_up"), 1500ms);
}

TEST_F(ActionBurstTest, BurstWithCostlyFirstRunsIsServedWhole) {
  start_city(100, 50ms);
  EXPECT_LT(measure_bystander_wait("work_and_look_up", "nothing"), 1500ms);
}

// The burst takes about 25 s, and a job times out 20 s after its first run.
TEST_F(ActionBurstTest, BurstWithSeveralLookupsIsServedWhole) {
  start_city(100, 150ms);
  EXPECT_LT(measure_bystander_wait("look_up_often", "nothing"), 1500ms);
}

// The node can finish 150 of the 450 actions, and must not spend its time on first runs alone.
TEST_F(ActionBurstTest, OverloadWithCostlyFirstRunsStillFinishesActions) {
  start_city(60, 50ms);
  OpenLoopLoad load(*city_, make_script_action("work_and_look_up"));
  OpenLoopLoad::Report report = load.run_load(15s, /*interval=*/2s);
  EXPECT_LE(report.longest_wait_s, 5);
  EXPECT_GT(report.result_counts[proto::RESULT_OK], 120);
}

TEST_F(ActionBurstTest, PrivilegedBystanderSkipsTheQueue) {
  start_city(100, 100ms, /*is_bystander_privileged=*/true);
  EXPECT_LT(measure_bystander_wait("work", "nothing"), 1500ms);
}

// In the last third of these 30 s, each action of the burst needs less than an equal share.
TEST_F(ActionBurstTest, BystanderSkipsTheEndOfALongBurst) {
  start_city(100, 300ms);
  EXPECT_LT(measure_bystander_wait("work", "nothing"), 1500ms);
}

// The burst has 90 s of work.
TEST_F(ActionBurstTest, LargeBurstIsNotRefused) {
  start_city(60, 50ms);
  OpenLoopLoad load(*city_, make_script_action("work"));
  std::ignore = load.run_load(900ms, /*interval=*/30ms);
  city_->cluster.run_for(10s);
  for (const SimulatedCity::Player& player : city_->players) {
    for (const std::uint64_t sequence : {1, 2})
      EXPECT_EQ(player.get_process().find_result(sequence), proto::RESULT_OK);
  }
}

// The players need three times the node's capacity.
TEST_F(ActionBurstTest, SustainedOverloadWithLookupsIsShed) {
  start_city(20, 45ms);
  OpenLoopLoad load(*city_, make_script_action("look_up_and_work"));
  OpenLoopLoad::Report report = load.run_load(20s, /*interval=*/307ms);
  EXPECT_LE(report.longest_wait_s, 5);
  EXPECT_GT(report.result_counts[proto::RESULT_OK], 350);
  EXPECT_GT(report.result_counts[proto::RESULT_RATE_LIMITED], 0);
  EXPECT_EQ(report.result_counts.size(), 2);
}

// Consecutive actions are for different partitions, and need five times the node's capacity.
TEST_F(ActionBurstTest, OverloadOfSeveralPartitionsIsShed) {
  start_city(40, 15ms, /*is_bystander_privileged=*/false, /*partition_count=*/4);
  OpenLoopLoad load(*city_, make_script_action("work"));
  OpenLoopLoad::Report report = load.run_load(10s, /*interval=*/120ms);
  EXPECT_LE(report.longest_wait_s, 5);
  EXPECT_GT(report.result_counts[proto::RESULT_RATE_LIMITED], 0);
  for (const SimulatedCity::Player& player : city_->players)
    EXPECT_LT(player.get_process().get_client().get_clock_rate(), 0.2);
}

}  // namespace
}  // namespace nimbara
