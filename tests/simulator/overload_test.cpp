// Replicas and gateways that lack CPU time or capacity.

#include "tests/simulator/scripted_city.h"

namespace nimbara {
namespace {

// 20 players each send 10 actions per second for 15 s. Returns the longest wait for a result.
Duration measure_longest_wait(std::uint64_t seed,
                              const std::function<void(ScriptedCity&)>& start_overload) {
  WorldBuilder builder = make_uniform_world();
  std::vector<ObjectId> characters(20);
  for (ObjectId& id : characters) id = builder.add_character(make_pose(50, 50), 1'000);
  const ObjectId payee = builder.add_character(make_pose(50, 50), 0);
  ScriptedCity city(seed, builder.get_world(), characters);
  city.cluster.run_for(2s);
  start_overload(city);
  std::vector<std::deque<std::pair<std::uint64_t, Duration>>> pending_actions(characters.size());
  Duration longest_wait{};
  for (Duration time{}; time < 15s; time += 100ms) {
    for (std::size_t index = 0; index < characters.size(); ++index) {
      const SimulatedCity::Player& player = city.players[index];
      auto& pending = pending_actions[index];
      while (!pending.empty() && player.get_process().find_result(pending.front().first))
        pending.pop_front();
      if (pending.size() < 50)
        pending.emplace_back(
            city.send_action(player, make_action(payee, "remote_pay { amount: 1 }")), time);
      longest_wait = std::max(longest_wait, time - pending.front().second);
    }
    city.cluster.run_for(100ms);
  }
  return longest_wait;
}

using InputWaitTest = testing::TestWithParam<std::uint64_t>;

TEST_P(InputWaitTest, IsAtMostFiveSecondsForAnOverloadedLeader) {
  const Duration longest_wait = measure_longest_wait(GetParam(), [](ScriptedCity& city) {
    for (const SimulatedCity::Replica& replica : city.replicas)
      replica.host->clock_read_duration = 8ms;
  });
  EXPECT_LE(longest_wait, 5s);
  RecordProperty("longest_wait_ms", longest_wait / 1ms);
}

TEST_P(InputWaitTest, IsAtMostFiveSecondsForOverloadedGateways) {
  const Duration longest_wait = measure_longest_wait(GetParam(), [](ScriptedCity& city) {
    for (SimulatedHost* gateway : city.gateways) gateway->clock_read_duration = 8ms;
  });
  EXPECT_LE(longest_wait, 5s);
  RecordProperty("longest_wait_ms", longest_wait / 1ms);
}

INSTANTIATE_TEST_SUITE_P(Seeds, InputWaitTest, testing::Values(1, 2, 3, 4, 9, 57));

class EndObserver final : public ClientObserver {
 public:
  void handle_connection_event(const ConnectionEvent& event) override { last_event = event; }

  ConnectionEvent last_event;
};

TEST(OverloadTest, FullCityRefusesANewAccountAndALargeInventory) {
  WorldBuilder builder = make_uniform_world();
  const ObjectId small_character = builder.add_character(make_pose(50, 50), 0);
  const ObjectId large_character = builder.add_character(make_pose(50, 50), 0);
  for (int item_count = 0; item_count < 600; ++item_count) builder.add_item(large_character, 1);
  std::map<ObjectId, EndObserver> observers;
  ScriptedCity city(1, builder.get_world(), {});
  for (SimulatedCity::Replica& replica : city.replicas) {
    replica.options.service.growth.max_state_byte_count = 1;
    replica.host->kill();
    replica.host->restart();
  }
  city.cluster.run_for(3s);

  for (const ObjectId id : {small_character, large_character, ObjectId{999'999}}) {
    city.cluster.add_host(fmt::format("client {}", to_number(id)), Role::player)
        .start([&, id](Environment& environment) {
          return std::make_unique<Client>(environment, city.make_client_options(id), observers[id]);
        });
  }
  city.cluster.run_for(1s);

  for (const auto& [id, observer] : observers) {
    EXPECT_EQ(observer.last_event.end_reason,
              id == small_character ? SessionEndReason::none : SessionEndReason::kicked);
  }
  EXPECT_THAT(observers[large_character].last_event.detail, testing::HasSubstr("the city is full"));
  EXPECT_NE(city.get_object(small_character).data->input().login_nonce(), 0U);
}

}  // namespace
}  // namespace nimbara
