// A node is offered ten times its capacity. It keeps its goodput and its session, and serves a
// light player within 1 s.
#include <ranges>

#include "tests/simulator/leader_census.h"
#include "tests/simulator/open_loop_load.h"
#include "tests/unit/script/test_content.h"

namespace nimbara {
namespace {

constexpr auto admission_source = R"(
  local function work() for _ = 1, 20000 do end end
  nimbara.define_action('work', work)
  nimbara.define_action('read', function(_, _, other)
    local balance = other.balance
    work()
  end, { allows_remote_target = true }))";
constexpr int work_instruction_count = 20'000;

class AdmissionTest : public testing::Test {
 protected:
  // With two nodes, half of the players are on each.
  void start_city(std::size_t player_count, std::size_t node_count, Duration work_duration,
                  bool is_first_privileged = false) {
    WorldBuilder builder = make_uniform_world();
    for (std::size_t index = 0; index < player_count; ++index) {
      const double position_m = index % node_count == 0 ? 50 : 450;
      characters_.push_back(builder.add_character(make_pose(position_m, position_m), 0));
    }
    proto::CreateWorld world = builder.get_world();
    world.mutable_definition()->set_content(
        script::make_content(admission_source).SerializeAsString());
    city_.emplace(/*seed=*/1, world, std::vector<ObjectId>{}, node_count);
    for (const ObjectId id : characters_)
      city_->add_player(id, is_first_privileged && id == characters_.front());
    city_->cluster.run_for(3s);
    for (SimulatedHost* node : city_->nodes)
      node->script_instruction_duration = work_duration / work_instruction_count;
  }

  [[nodiscard]] Instant get_time() { return city_->cluster.get_scheduler().get_time(); }

  // The first player sends one action per `light_interval`, and each other one per `interval`.
  // Returns the first player's longest wait.
  Duration run_load(Duration duration, Duration interval, Duration light_interval) {
    const proto::Action action = script::make_script_action("work");
    const SimulatedCity::Player& light_player = city_->players[0];
    std::uint64_t light_sequence = 0;
    Instant light_send_time;
    Duration longest_wait{};
    for (const Instant end_time = get_time() + duration; get_time() < end_time;) {
      for (const SimulatedCity::Player& player : city_->players | std::views::drop(1))
        EXPECT_NE(city_->send_action(player, action), 0U);
      city_->cluster.run_for(interval);
      const auto code = light_player.get_process().find_result(light_sequence);
      if (light_sequence != 0 && !code) {
        longest_wait = std::max(longest_wait, get_time() - light_send_time);
      } else if (get_time() >= light_send_time + light_interval) {
        EXPECT_EQ(code.value_or(proto::RESULT_OK), proto::RESULT_OK);
        light_sequence = city_->send_action(light_player, action);
        light_send_time = get_time();
      }
    }
    return longest_wait;
  }

  [[nodiscard]] std::int64_t count_successful_actions() const {
    std::int64_t count = 0;
    for (const proto::DumpEntry& entry : city_->get_log().get_dump()) {
      count += std::ranges::count_if(
          entry.record().session_record().batch().transactions(), [](const auto& transaction) {
            return transaction.action_sequence() != 0 && transaction.result() == proto::RESULT_OK;
          });
    }
    return count;
  }

  std::vector<ObjectId> characters_;
  std::optional<ScriptedCity> city_;
};

// The node can run 50 actions per second, so a round of the 100 players takes 2 s.
TEST_F(AdmissionTest, LightPlayerWithTheSameCostlyActionGoesFirst) {
  start_city(/*player_count=*/101, /*node_count=*/1, /*work_duration=*/20ms);
  const SessionId last_session = city_->get_authority().get_metadata().last_session;
  std::ignore = run_load(4s, /*interval=*/200ms, /*light_interval=*/3s);
  const std::int64_t initial_count = count_successful_actions();
  EXPECT_LE(run_load(20s, /*interval=*/200ms, /*light_interval=*/3s), 1s);
  EXPECT_GE(count_successful_actions() - initial_count, 950);
  EXPECT_EQ(city_->get_authority().get_metadata().last_session, last_session);
}

// The light player's node is overloaded, and each of its targets comes from the idle one, for a
// script or for a built-in action.
TEST_F(AdmissionTest, LightPlayerGetsDistantObjectsDuringAnOverload) {
  start_city(/*player_count=*/40, /*node_count=*/2, /*work_duration=*/20ms,
             /*is_first_privileged=*/true);
  const SimulatedCity::Player& light_player = city_->players[0];
  std::vector<std::uint64_t> sequences;
  for (std::size_t round = 0; round < 150; ++round) {
    for (std::size_t index = 2; index < characters_.size(); index += 2)
      EXPECT_NE(city_->send_action(city_->players[index], script::make_script_action("work")), 0U);
    if (round % 15 == 0) {
      const ObjectId target = characters_[2 * sequences.size() + 1];
      sequences.push_back(city_->send_action(
          light_player, round % 2 == 0 ? script::make_script_action("read", target)
                                       : make_action(target, "set_script_cost {}")));
    }
    city_->cluster.run_for(100ms);
    if (round % 15 == 9) {
      EXPECT_EQ(light_player.get_process().find_result(sequences.back()), proto::RESULT_OK)
          << "round " << round;
    }
  }
}

// The windows fill, and each step at the slowest clock applies a part of them.
TEST_F(AdmissionTest, GatewaysSendEachActionAboutOnce) {
  start_city(/*player_count=*/41, /*node_count=*/1, /*work_duration=*/2ms);
  std::ignore = run_load(3s, /*interval=*/8ms, /*light_interval=*/1s);
  const auto count_results = [&] {
    std::uint64_t count = 0;
    for (const ObjectId id : characters_)
      count += city_->get_object(id).data->input().last_action_sequence();
    return count;
  };
  const std::uint64_t initial_count = count_results();
  LeaderCensus census(*city_);
  EXPECT_LE(run_load(5s, /*interval=*/8ms, /*light_interval=*/1s), 1s);
  EXPECT_LE(sum_counts(census.take_counts()[ShardId{}], "input action"),
            1.25 * static_cast<double>(count_results() - initial_count));
}

// Every fourth action reads a player that may be on the other node.
TEST_F(AdmissionTest, OverloadWithDistantObjectsIsShed) {
  start_city(/*player_count=*/36, /*node_count=*/2, /*work_duration=*/20ms);
  std::vector<std::deque<std::pair<std::uint64_t, Instant>>> pending_actions(characters_.size());
  Duration longest_wait{};
  std::map<proto::ResultCode, int> result_counts;
  for (std::size_t round = 0; round < 200; ++round) {
    for (std::size_t index = 0; index < characters_.size(); ++index) {
      const bool is_read = (round + index) % 4 == 0;
      proto::Action action = script::make_script_action(is_read ? "read" : "work");
      const std::size_t other = city_->cluster.get_scheduler().draw_number() % characters_.size();
      if (is_read) action.set_target(to_number(characters_[other]));
      auto& pending = pending_actions[index];
      pending.emplace_back(city_->send_action(city_->players[index], action), get_time());
      for (; !pending.empty(); pending.pop_front()) {
        longest_wait = std::max(longest_wait, get_time() - pending.front().second);
        const auto code = city_->players[index].get_process().find_result(pending.front().first);
        if (!code) break;
        ++result_counts[*code];
      }
    }
    city_->cluster.run_for(120ms);
  }
  EXPECT_LE(to_seconds(longest_wait), 5);
  // The nodes could run 2,400 actions.
  EXPECT_GE(result_counts[proto::RESULT_OK], 1'800);
  EXPECT_EQ(result_counts.size(), 2);
}

}  // namespace
}  // namespace nimbara
