#include "tests/simulator/scripted_city.h"

namespace nimbara {
namespace {

// The parameter is the number of seconds from the city's start to the logins.
using MassLoginTest = testing::TestWithParam<int>;

TEST_P(MassLoginTest, PlayersOfAColdStartLogInAtTheirFinalGateways) {
  WorldBuilder builder(/*side_m=*/3'000);
  std::vector<ObjectId> characters;
  for (int x_m = 128; x_m < 2'800; x_m += 256) {
    for (int y_m = 128; y_m < 2'800; y_m += 256)
      characters.push_back(builder.add_character(make_pose(x_m, y_m), 0));
  }
  ScriptedCity city(
      /*seed=*/1, builder.get_world(), {},
      CityOptions{.node_count = 1, .gateway_count = 3, .are_gateways_advertised = true});
  city.cluster.run_for(GetParam() * 1s);

  for (const ObjectId character : characters) city.add_player(character);
  city.cluster.run_for(12s);

  std::map<std::string, std::size_t> session_counts;
  std::ptrdiff_t switch_count = 0;
  for (const SimulatedCity::Player& player : city.players) {
    ASSERT_TRUE(player.get_process().is_active());
    ++session_counts[player.get_process().get_client().get_active_address()];
    switch_count += std::ranges::count(player.get_process().take_history().connection_events,
                                       bench::ConnectionEventType::gateway_switched,
                                       &bench::ConnectionEvent::type);
  }
  EXPECT_EQ(switch_count, 0);
  for (const auto& [address, count] : session_counts) EXPECT_NEAR(count, 40, 2) << address;
}

INSTANTIATE_TEST_SUITE_P(Delays, MassLoginTest, testing::Values(0, 3));

}  // namespace
}  // namespace nimbara
