// Concurrent logins of one character, and the end of a login.
#include "game/space/motion.h"
#include "operations/launcher/world_division.h"
#include "tests/simulator/scripted_city.h"

namespace nimbara {
namespace {

// A client that uses one gateway, and walks at its own velocity whenever it gets a frame.
class WalkingClient final : private ClientObserver {
 public:
  explicit WalkingClient(std::int32_t east_mm_per_s) : east_mm_per_s_(east_mm_per_s) {}

  void start(ScriptedCity& city, ObjectId character, std::size_t gateway_index) {
    ClientOptions options = city.make_client_options(character);
    options.gateway_addresses = {options.gateway_addresses.at(gateway_index)};
    host = &city.cluster.add_host(fmt::format("client {}", east_mm_per_s_), Role::player);
    host->start([this, options](Environment& environment) {
      return std::make_unique<Client>(environment, options, static_cast<ClientObserver&>(*this));
    });
  }

  [[nodiscard]] bool is_logged_in() const {
    return host->is_running() && host->get_process<Client>()->is_logged_in();
  }
  // Returns whether the saved velocity is this client's.
  [[nodiscard]] bool is_controlling(const Object& character) const {
    const double east_mm_per_s = to_meters(character.pose.velocity.x) * 20 * 1000;
    return std::abs(east_mm_per_s - east_mm_per_s_) < 100;
  }

  SimulatedHost* host = nullptr;
  SessionEndReason end_reason = SessionEndReason::none;

 private:
  void handle_frame(const ViewFrame& /*frame*/) override {
    if (is_logged_in()) host->get_process<Client>()->send_move({east_mm_per_s_, 0, 0}, 0);
  }
  void handle_connection_event(const ConnectionEvent& event) override {
    end_reason = event.end_reason;
  }

  std::int32_t east_mm_per_s_;
};

void expect_control(ScriptedCity& city, ObjectId character, const WalkingClient& client) {
  EXPECT_FALSE(city.cluster.run_until(
      [&] { return !client.is_controlling(city.get_object(character)); }, 1s));
}

TEST(LoginFailuresTest, OneOfTwoConcurrentLoginsControlsAndASilentDropDelaysNoLogin) {
  sweep_delays(2, [&](std::uint64_t seed, Duration delay) {
    WorldBuilder builder = make_uniform_world();
    const ObjectId character = builder.add_character(make_pose(100, 100), 0);
    const ObjectId witness = builder.add_character(make_pose(100, 105), 0);
    WalkingClient first(1'000);
    WalkingClient second(-1'000);
    WalkingClient third(2'000);
    ScriptedCity city(seed, builder.get_world(), {witness});
    first.start(city, character, 0);
    city.cluster.run_for(delay);
    second.start(city, character, 1);
    city.cluster.run_for(1s);

    ASSERT_NE(first.is_logged_in(), second.is_logged_in());
    const WalkingClient& winner = first.is_logged_in() ? first : second;
    EXPECT_EQ((first.is_logged_in() ? second : first).end_reason, SessionEndReason::replaced);
    expect_control(city, character, winner);

    winner.host->cut_power();
    city.cluster.run_for(delay);
    third.start(city, character, seed % 2);
    city.wait_until(
        "control after the silent drop",
        [&] { return third.is_controlling(city.get_object(character)); }, 500ms);
    expect_control(city, character, third);
    city.expect_no_violations();
  });
}

TEST(LoginFailuresTest, SessionSurvivesThirtySecondsOfflineAndALateRedial) {
  WorldBuilder builder = make_uniform_world();
  const ObjectId character = builder.add_character(make_pose(100, 100), 0);
  ScriptedCity city(1, builder.get_world(), {character});
  // The silence is counted from the latest keep-alive.
  city.wait_until(
      "the end of a keep-alive interval",
      [&] { return game::decode_motion(city.get_object(character)).silent_second_count >= 4; },
      10s);
  for (SimulatedHost* gateway : city.gateways) gateway->kill();
  city.cluster.run_for(30s + 9s);
  for (SimulatedHost* gateway : city.gateways) gateway->restart();
  city.cluster.run_for(10s);
  EXPECT_NE(city.get_object(character).data->input().login_nonce(), 0U);
}

// Returns Instant::max() if no shard has saved a transaction with `action_name`.
Instant find_save_time(const SimulatedCity& city, const std::string& action_name) {
  for (const ShardId shard : city.list_shards()) {
    for (const proto::DumpEntry& entry : city.get_log(shard).get_dump()) {
      if (std::ranges::count(entry.record().session_record().batch().transactions(), action_name,
                             &proto::Transaction::action) > 0)
        return city.get_log(shard).get_save_time(LogIndex{entry.index()});
    }
  }
  return Instant::max();
}

// The times in the records may show the opposite order, since the giver's shard has a late clock.
TEST(LoginFailuresTest, RefusalOfAGiftAcrossABorderFollowsTheLogoutOfItsTarget) {
  std::set<proto::ResultCode> results;
  sweep_delays(2, [&](std::uint64_t seed, Duration delay) {
    WorldBuilder builder(1'024);
    const ObjectId giver_id = builder.add_character(make_pose(511, 511), 0);
    const ObjectId target_id = builder.add_character(make_pose(513, 513), 0);
    const ObjectId item = builder.add_item(giver_id, 0);
    proto::CreateWorld world = builder.get_world();
    define_districts(*world.mutable_definition(), 2);
    assign_first_shards(world);
    SimulatedCity city(seed, world, {.node_count = 2, .are_nodes_pinned = true});
    for (const SimulatedCity::Replica& replica : city.replicas) {
      if (replica.shard == ShardId{0}) replica.host->step_wall_clock(-60ms);
    }
    const SimulatedCity::Player& giver = city.add_player(giver_id);
    const SimulatedCity::Player& target = city.add_player(target_id);
    ASSERT_TRUE(city.cluster.run_until(
        [&] { return giver.get_process().is_active() && target.get_process().is_active(); }, 10s));

    target.host->network_delay = {10ms, 10ms};
    target.host->post([&] { target.get_process().log_out(); });
    city.cluster.run_for(delay);
    giver.host->post(
        [&] { giver.get_process().send_action(make_item_action(target_id, "give", item)); });
    city.cluster.run_for(1s);

    const proto::ResultCode result =
        giver.get_process().find_result(1).value_or(proto::RESULT_UNAVAILABLE);
    results.insert(result);
    if (result == proto::RESULT_UNKNOWN_TARGET) {
      EXPECT_GE(find_save_time(city, "give"), find_save_time(city, "logout"));
    }
  });
  EXPECT_THAT(results, testing::ElementsAre(proto::RESULT_OK, proto::RESULT_UNKNOWN_TARGET));
}

// The gateway asks shard 0 for the character, and the reply must not precede the districts.
TEST(LoginFailuresTest, GatewayWithoutADefinitionSurvivesACancelledLogin) {
  WorldBuilder builder(1'024);
  const ObjectId character = builder.add_character(make_pose(100, 100), 0);
  proto::CreateWorld world = builder.get_world();
  define_districts(*world.mutable_definition(), 2);
  assign_first_shards(world);
  ScriptedCity city(/*seed=*/1, world, {},
                    CityOptions{.node_count = 2, .gateway_count = 1, .are_nodes_pinned = true});
  SimulatedHost& gateway = *city.gateways.front();
  gateway.kill();
  for (const SimulatedCity::Replica& replica : city.replicas) {
    city.cluster.get_network().block(*replica.host, gateway);
    replica.host->stage_delay = {20ms, 20ms};
  }
  gateway.restart();
  const SimulatedCity::Player& player = city.add_player(character);
  city.cluster.run_for(100ms);
  city.run_command(player, &SimulatedPlayer::log_out);
  city.cluster.run_for(500ms);

  city.cluster.get_network().heal();
  city.cluster.run_for(3s);

  ASSERT_EQ(gateway.get_failure(), "");
  city.run_command(player, &SimulatedPlayer::log_in);
  city.wait_until("the next login", [&] { return player.get_process().is_active(); });
  EXPECT_EQ(gateway.get_failure(), "");
}

}  // namespace
}  // namespace nimbara
