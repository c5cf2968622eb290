#include "protocol/codec/area_keys.h"
#include "tests/unit/gateway/district_fixture.h"

namespace nimbara {
namespace {

using Event = ConnectionEvent::Type;
using testing::AnyOf;

class AdviceTest : public DistrictFixture {
 protected:
  // A range from `start`, with the numbers of two gateways.
  struct Range {
    std::uint64_t start = 0;
    std::uint32_t owner = 0;
    std::uint32_t standby = 0;
  };

  // Gateways 1 and 2 serve district 0, and gateways 3 and 4 the others.
  AdviceTest() {
    for (int count = 0; count < 5; ++count) {
      start_gateway({.replica_addresses = {"log:1"}}, /*is_advertised=*/true);
    }
    cluster_.run_for(100ms);
    send_ranges({{0, 1, 2}, other_districts});
  }

  static std::uint64_t get_first_key(const Pose& pose) {
    return get_area_cell(ShardId{}, pose.instance, pose.position) * keys_per_area_cell;
  }

  void send_ranges(const std::vector<Range>& ranges) {
    proto::PlacementTable table;
    for (const auto& [address, host] : gateways_) table.add_gateways()->set_address(address);
    for (const Range& range : ranges) {
      proto::PlacementTable::Range& entry = *table.add_ranges();
      entry.set_start(range.start);
      entry.set_owner(range.owner - 1);
      entry.set_standby(range.standby - 1);
    }
    get_log().send_table(table);
    cluster_.run_for(10ms);
  }

  // The client knows only gateway 1.
  Player& start_at(const Pose& pose, std::size_t shard) {
    const std::string account = std::to_string(players_.size());
    place_object(get_log().add_account(account, pose), shard);
    return start_player({.gateway_addresses = {"ws://gateway:1"}, .token = make_token(account)});
  }

  [[nodiscard]] std::size_t count_sessions(const std::string& address) const {
    return gateways_.at(address)->get_process<Gateway>()->get_session_count();
  }

  static void expect_gateways(const Player& player, const std::string& first,
                              const std::string& second) {
    const Client& client = player.get_client();
    EXPECT_THAT((std::array{client.get_active_address(), client.get_standby_address()}),
                testing::UnorderedElementsAre(first, second));
    EXPECT_EQ(player.count_events(Event::logged_in), 1U);
    EXPECT_EQ(
        player.count_events(Event::active_closed) + player.count_events(Event::standby_closed), 0U);
  }

  static constexpr Range other_districts{(std::uint64_t{1} << 40U) * keys_per_area_cell, 3, 4};
};

TEST_F(AdviceTest, RedirectsLoginBeforeAnyCellIsSubscribed) {
  const Player& player = start_at(make_pose(2'000, 0), 1);
  const auto has_cells = [&] { return get_shard(1).count_cell_topics() > 0; };
  ASSERT_TRUE(cluster_.run_until(has_cells, 100ms));
  EXPECT_EQ(count_sessions("ws://gateway:1"), 0U);
  cluster_.run_for(10s);
  expect_gateways(player, "ws://gateway:3", "ws://gateway:4");
  EXPECT_EQ(player.count_events(Event::switched), 0U);
}

TEST_F(AdviceTest, LogsInAlthoughAdvisedGatewaysAreUnreachable) {
  gateways_.at("ws://gateway:3")->kill();
  gateways_.at("ws://gateway:4")->cut_power();
  const Player& player = start_at(make_pose(2'000, 0), 1);
  cluster_.run_for(4s);
  EXPECT_TRUE(player.get_client().is_logged_in());
}

TEST_F(AdviceTest, FollowsCharacterToAnotherDistrictWithHysteresis) {
  Player& player = start_at(make_pose(-1, 0), 0);
  start_handoffs({2ms, 2ms});
  cluster_.run_for(1s);
  player.post_command([](Client& client) { client.send_move({5'000, 0, 0}, 0); });
  cluster_.run_for(1s);
  player.longest_frame_gap = {};
  cluster_.run_for(37s);  // To 190 m beyond the border.
  expect_gateways(player, "ws://gateway:1", "ws://gateway:2");
  EXPECT_EQ(player.count_events(Event::switched), 0U);
  cluster_.run_for(15s);
  expect_gateways(player, "ws://gateway:3", "ws://gateway:4");
  EXPECT_EQ(player.count_events(Event::switched), 1U);
  EXPECT_LT(player.longest_frame_gap, 2 * fake_slot_duration);
}

TEST_F(AdviceTest, AddedGatewayTakesItsRangeAndNoOtherSessionMoves) {
  const std::uint64_t start = get_first_key(make_pose(-3'000, 0));
  const Range second_half{start + keys_per_area_cell / 2, 2, 1};
  send_ranges({{0, 1, 2}, second_half, other_districts});
  for (int index = 0; index < 90; ++index) start_at(make_pose(-3'000, 0), 0);
  cluster_.run_for(2s);
  const std::size_t second_count = count_sessions("ws://gateway:2");
  send_ranges({{0, 1, 2}, {start + keys_per_area_cell / 6, 5, 1}, second_half, other_districts});
  cluster_.run_for(12s);
  EXPECT_NEAR(count_sessions("ws://gateway:5"), 30, 4);
  EXPECT_EQ(count_sessions("ws://gateway:2"), second_count);
  std::size_t switch_count = 0;
  for (const Player& player : players_) switch_count += player.count_events(Event::switched);
  EXPECT_EQ(switch_count, count_sessions("ws://gateway:5"));
}

TEST_F(AdviceTest, AreasKeepNeighborsTogetherAndSplitACrowd) {
  std::map<std::uint32_t, Pose> tiles;
  for (const double y_m : {-2'000, 100, 2'200}) {
    tiles[get_area_tile(make_pose(-2'950, y_m).position)] = make_pose(-2'950, y_m);
  }
  const Pose crowd_pose = std::next(tiles.begin())->second;
  const std::uint64_t start = get_first_key(crowd_pose);
  send_ranges({{0, 1, 2},
               {start, 2, 3},
               {start + keys_per_area_cell / 2, 3, 2},
               {start + keys_per_area_cell, 4, 3}});
  for (int index = 0; index < 40; ++index) start_at(crowd_pose, 0);
  for (int index = 0; index < 5; ++index) start_at(tiles.begin()->second, 0);
  for (int index = 0; index < 7; ++index) start_at(tiles.rbegin()->second, 0);
  cluster_.run_for(2s);
  EXPECT_EQ(count_sessions("ws://gateway:1"), 5U);
  EXPECT_NEAR(count_sessions("ws://gateway:2"), 20, 4);
  EXPECT_NEAR(count_sessions("ws://gateway:3"), 20, 4);
  EXPECT_EQ(count_sessions("ws://gateway:4"), 7U);
}

TEST_F(AdviceTest, KeepsStandbyWhileAdvisedGatewayDoesNotAnswer) {
  for (int index = 0; index < 10; ++index) start_at(make_pose(-3'000, 0), 0);
  cluster_.run_for(2s);
  gateways_.at("ws://gateway:5")->pause();
  send_ranges({{0, 5, 1}, {other_districts.start, 2, 1}});
  const auto lacks_standby = [&] {
    return std::ranges::any_of(players_, [](const Player& player) {
      return player.get_client().get_standby_address().empty();
    });
  };
  EXPECT_FALSE(cluster_.run_until(lacks_standby, 10s));
  for (const Player& player : players_) expect_gateways(player, "ws://gateway:1", "ws://gateway:2");
}

TEST_F(AdviceTest, PostponesMoveWhileNearbyShardIsDown) {
  Player& player = start_at(make_pose(-100, 0), 0);
  cluster_.run_for(1s);
  player.post_command([](Client& client) { client.send_move({0, 100, 0}, 0); });
  shard_hosts_[1]->pause();
  cluster_.run_for(1s);
  player.longest_frame_gap = {};
  send_ranges({{0, 5, 1}});
  cluster_.run_for(10s);
  EXPECT_EQ(player.count_events(Event::switched), 0U);
  EXPECT_LT(player.longest_frame_gap, 2 * fake_slot_duration);
  shard_hosts_[1]->resume();
  cluster_.run_for(5s);
  EXPECT_EQ(player.get_client().get_active_address(), "ws://gateway:5");
}

TEST_F(AdviceTest, ReturnsToRestartedGateway) {
  const Player& player = start_at(make_pose(2'000, 0), 1);
  cluster_.run_for(2s);
  const std::string address = player.get_client().get_active_address();
  gateways_.at(address)->kill();
  cluster_.run_for(1s);
  EXPECT_THAT(player.get_client().get_active_address(), AnyOf("ws://gateway:3", "ws://gateway:4"));
  EXPECT_EQ(player.count_events(Event::switched), 1U);
  gateways_.at(address)->restart();
  cluster_.run_for(20s);
  EXPECT_EQ(player.get_client().get_active_address(), address);
}

using UndividedCityTest = GatewayFixture;

TEST_F(UndividedCityTest, RedirectsNoLogin) {
  proto::PlacementTable table;
  for (int number = 1; number <= 3; ++number) {
    start_gateway({.replica_addresses = {"log:1"}}, /*is_advertised=*/true);
    table.add_gateways()->set_address("ws://gateway:" + std::to_string(number));
  }
  cluster_.run_for(100ms);
  get_log().send_table(table);
  cluster_.run_for(10ms);
  const Gateway& gateway = *gateways_.at("ws://gateway:1")->get_process<Gateway>();
  for (int index = 0; index < 12; ++index) {
    const std::string account = std::to_string(players_.size());
    get_log().add_account(account, make_pose(0, 0));
    start_player({.gateway_addresses = {"ws://gateway:1"}, .token = make_token(account)});
  }
  cluster_.run_for(1s);
  EXPECT_EQ(gateway.get_session_count(), 12U);
}

}  // namespace
}  // namespace nimbara
