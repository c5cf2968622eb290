#include "tests/simulator/scripted_city.h"

namespace nimbara {
namespace {

const CityOptions grid_options{
    .node_count = 1, .gateway_count = 3, .are_gateways_advertised = true};

std::vector<ObjectId> add_character_grid(WorldBuilder& builder) {
  std::vector<ObjectId> characters;
  for (int x_m = 128; x_m < 2'800; x_m += 256) {
    for (int y_m = 128; y_m < 2'800; y_m += 256)
      characters.push_back(builder.add_character(make_pose(x_m, y_m), 0));
  }
  return characters;
}

// The parameter is the number of seconds from the city's start to the logins.
using MassLoginTest = testing::TestWithParam<int>;

TEST_P(MassLoginTest, PlayersOfAColdStartLogInAtTheirFinalGateways) {
  WorldBuilder builder(/*side_m=*/3'000);
  const std::vector<ObjectId> characters = add_character_grid(builder);
  ScriptedCity city(/*seed=*/1, builder.get_world(), {}, grid_options);
  city.cluster.run_for(GetParam() * 1s);

  // Each connection of a player starts with a hello.
  std::map<const SimulatedHost*, int> connection_counts;
  city.cluster.get_network().observe_message = [&](const SimulatedNetwork::SentMessage& sent) {
    proto::ToGateway message;
    if (sent.is_from_dialler && std::ranges::count(city.gateways, &sent.receiver) > 0 &&
        message.ParseFromString(std::string(sent.bytes)) && message.has_hello())
      ++connection_counts[&sent.sender];
  };
  for (const ObjectId character : characters) city.add_player(character);
  city.cluster.run_for(12s);

  std::map<std::string, std::size_t> session_counts;
  std::ptrdiff_t switch_count = 0;
  for (const SimulatedCity::Player& player : city.players) {
    ASSERT_TRUE(player.get_process().is_active());
    // The first gateway, the one of its redirect, and the standby.
    EXPECT_THAT(connection_counts[player.host], testing::AnyOf(2, 3));
    ++session_counts[player.get_process().get_client().get_active_address()];
    switch_count += std::ranges::count(player.get_process().take_history().connection_events,
                                       bench::ConnectionEventType::gateway_switched,
                                       &bench::ConnectionEvent::type);
  }
  EXPECT_EQ(switch_count, 0);
  for (const auto& [address, count] : session_counts) EXPECT_NEAR(count, 40, 2) << address;
}

INSTANTIATE_TEST_SUITE_P(Delays, MassLoginTest, testing::Values(0, 3));

// Returns the time until `player_count` players, which start at once, are all logged in.
Duration measure_logins(std::size_t player_count) {
  WorldBuilder builder(/*side_m=*/3'000);
  const std::vector<ObjectId> characters = add_character_grid(builder);
  ScriptedCity city(/*seed=*/1, builder.get_world(), {}, grid_options);
  city.cluster.run_for(3s);
  for (const SimulatedCity::Replica& replica : city.replicas)
    replica.host->send_duration = replica.host->receive_duration = 6ms;
  const Instant start_time = city.cluster.get_scheduler().get_time();
  for (const ObjectId character : std::span(characters).first(player_count))
    city.add_player(character);
  for (const SimulatedCity::Player& player : city.players) {
    city.wait_until(
        "a login", [&] { return player.get_process().is_active(); }, 60s);
  }
  return city.cluster.get_scheduler().get_time() - start_time;
}

// Costly messages stand in for 10,000 players.
TEST(SimultaneousLoginTest, LoginsAtABusyLeaderTakeUnderFiveSeconds) {
  EXPECT_LT(measure_logins(/*player_count=*/6), 5s);
  EXPECT_LT(measure_logins(/*player_count=*/121), 5s);
}

}  // namespace
}  // namespace nimbara
