#include "tests/simulator/scripted_city.h"

namespace nimbara {
namespace {

// Each thread serves one corner of the city. An event is saved every 10 ms.
TEST(GatewayThreadsTest, MigratingSessionGetsEachEventOnceAndNoGap) {
  const std::array corners{make_pose(50, 50), make_pose(450, 450)};
  WorldBuilder builder = make_uniform_world();
  std::vector<ObjectId> characters;
  while (characters.size() < 6)
    characters.push_back(builder.add_character(corners.at(characters.size() % 2), 1'000));
  ScriptedCity city(
      /*seed=*/1, builder.get_world(), characters,
      CityOptions{.node_count = 2, .gateway_count = 1, .max_gateway_thread_count = 2});
  city.cluster.run_for(2s);
  SimulatedPlayer& listener = city.players.front().get_process();
  std::size_t migration_count = 0;
  listener.observe_frame = [&](const ViewFrame& frame, const Client&) {
    migration_count += frame.is_reset ? 1 : 0;
  };

  constexpr std::size_t teleport_count = 6;
  std::vector<std::string> expected_texts;
  for (std::size_t count = 1; count <= teleport_count; ++count) {
    city.send_action(city.players.back(),
                     make_teleport_action(characters.front(), corners.at(count % 2)));
    while (expected_texts.size() < 60 * count) {
      const std::string& text = expected_texts.emplace_back(std::to_string(expected_texts.size()));
      city.send_action(
          city.players.back(),
          make_action(
              {}, "staff { staff_name: 'sam' reason: 'test' announce { text: '" + text + "' } }"));
      city.cluster.run_for(10ms);
    }
    city.cluster.run_for(1s);
  }

  EXPECT_EQ(migration_count, teleport_count);
  std::vector<std::string> texts;
  for (const GameEvent& event : listener.get_game_events())
    texts.push_back(event.payload.table().fields().rbegin()->value().text());
  EXPECT_EQ(texts, expected_texts);
  EXPECT_EQ(listener.get_event_gap_count(), 0U);
}

}  // namespace
}  // namespace nimbara
