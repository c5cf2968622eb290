// A saturated feed, paused subscribers, congested clients and constant switches may delay a view
// or a private state. No frame with a recent index may be wrong, and all clients must converge.
#include <ranges>

#include "operations/launcher/world_division.h"
#include "protocol/codec/conversions.h"
#include "tests/simulator/scripted_city.h"
#include "tests/support/environment_variables.h"
#include "tests/support/log_capture.h"

namespace nimbara {
namespace {

constexpr int side_m = 900;
constexpr int player_count = 24;
constexpr Duration overload_duration = 8s;

// Half of the objects are in a crowd at the center, which is the corner of the districts.
Pose make_random_pose(std::uint64_t number) {
  const std::uint64_t width_m = (number >> 60U) % 2 == 0 ? 80 : side_m;
  const auto to_coordinate = [&](std::uint64_t bits) {
    return static_cast<double>(side_m - width_m) / 2 + static_cast<double>(bits % width_m);
  };
  return make_pose(to_coordinate(number), to_coordinate(number >> 24U));
}

void limit_feed_queues(SimulatedCity& city, std::size_t max_byte_count) {
  for (SimulatedCity::Replica& replica : city.replicas) {
    replica.options.service.max_feed_queue_byte_count = max_byte_count;
    replica.host->socket_buffer_byte_count = 0;
    replica.host->kill();
    replica.host->restart();
  }
}

TEST(PausedSubscriberTest, GetsNewCellsAlthoughEveryReplayOverflows) {
  WorldBuilder builder(2'000);
  const ObjectId character = builder.add_character(make_pose(50, 50), 0);
  const ObjectId container = builder.add_root(proto::KIND_CONTAINER, make_pose(1'900, 1'900));
  ScriptedCity city(/*seed=*/1, builder.get_world(), {character}, /*node_count=*/1);
  const Client& client = city.players[0].get_process().get_client();
  limit_feed_queues(city, /*max_byte_count=*/1);
  city.cluster.run_for(3s);

  city.send_action(city.players[0], make_teleport_action({}, make_pose(1'890, 1'900)));

  EXPECT_TRUE(city.cluster.run_until([&] { return client.find_object(container) != nullptr; }, 2s));
}

class OverloadedRun {
 public:
  OverloadedRun(std::uint64_t seed, std::size_t shard_count, const CityOptions& options)
      : city_(seed, make_world(seed, shard_count), options) {
    limit_feed_queues(city_, /*max_byte_count=*/256U << (seed % 5));
    for (const ObjectId character : characters_) {
      city_.add_player(character);
      SimulatedPlayer& player = city_.players.back().get_process();
      player.observe_frame = [this, audit = player.observe_frame](const ViewFrame& frame,
                                                                  const Client& client) {
        audit(frame, client);
        first_frame_count_ += frame.is_reset ? 1 : 0;
      };
    }
  }

  void run_overload() {
    city_.cluster.run_for(3s);
    // The injected pauses and kills are faults. As in FaultInjector, a failover may follow the
    // last.
    city_.view_audit.fault_end_time = get_scheduler().get_time() + overload_duration + 5s;
    for (Duration elapsed{}; elapsed < overload_duration; elapsed += 10ms) {
      for (int count = 0; count < 3; ++count) post_input(draw_element(city_.players));
      if (draw_index(8) == 0) inject_overload();
      city_.cluster.run_for(10ms);
    }
  }

  // Shard 0's leader loses its power in the middle of the overload, and returns after it.
  void run_overload_with_leader_loss(std::uint64_t seed) {
    SimulatedCity::Replica* leader = nullptr;
    const auto cut_power = [&] {
      if (leader != nullptr) return;
      leader = city_.find_leader();
      if (leader == nullptr) return;  // The overload has caused an election.
      leader->host->cut_power();
      leader->disk->lose_power(seed);
    };
    for (Duration delay = overload_duration / 2; delay < overload_duration; delay += 100ms)
      get_scheduler().schedule(get_scheduler().get_time() + 3s + delay, cut_power);
    run_overload();
    ASSERT_NE(leader, nullptr);
    leader->host->restart();
  }

  // Three quarters of the players log out, and return under overload.
  void run_overload_with_logins() {
    city_.cluster.run_for(3s);
    const auto visitors = std::views::drop(city_.players, player_count / 4);
    for (const SimulatedCity::Player& player : visitors)
      player.host->post([&process = player.get_process()] { process.log_out(); });
    city_.cluster.run_for(2s);
    for (const SimulatedCity::Player& player : visitors) {
      const Instant time = get_scheduler().get_time() + get_scheduler().draw_duration(5s, 11s);
      get_scheduler().schedule(time, [&player] {
        player.host->post([&process = player.get_process()] { process.log_in(); });
      });
    }
    run_overload();
  }

  [[nodiscard]] std::vector<std::string> drain_and_check() {
    for (const SimulatedCity::Player& player : city_.players) {
      player.host->post([&process = player.get_process()] {
        if (process.is_active()) process.send_move({});
      });
    }
    city_.cluster.run_for(2s);  // Every fault has ended.
    return city_.drain_and_check([this] { return describe_divergence(); });
  }

  [[nodiscard]] std::size_t get_switch_count() const { return first_frame_count_ - player_count; }

 private:
  proto::CreateWorld make_world(std::uint64_t seed, std::size_t shard_count) {
    std::mt19937_64 random(seed);
    WorldBuilder builder(side_m);
    while (characters_.size() < player_count) {
      characters_.push_back(builder.add_character(make_random_pose(random()), 1'000));
      for (int count = 0; count < 3; ++count) builder.add_item(characters_.back(), 1);
    }
    for (int count = 0; count < 60; ++count) {
      builder.add_wandering_npc(make_random_pose(random()), 30'000);
      builder.add_root(proto::KIND_CONTAINER, make_random_pose(random()));
    }
    proto::CreateWorld world = builder.get_world();
    define_districts(*world.mutable_definition(), shard_count);
    assign_first_shards(world);
    characters_.clear();
    for (const proto::Object& object : world.objects()) {
      if (object.data().kind() == proto::KIND_PLAYER_CHARACTER)
        characters_.push_back(ObjectId{object.id()});
    }
    return world;
  }

  Scheduler& get_scheduler() { return city_.cluster.get_scheduler(); }
  std::size_t draw_index(std::size_t count) { return get_scheduler().draw_number() % count; }
  template <typename Container>
  auto draw_element(Container& container) -> decltype(container[0]) {
    return container[draw_index(container.size())];
  }

  void post_input(const SimulatedCity::Player& player) {
    player.host->post([this, &process = player.get_process()] {
      if (process.is_active()) send_input(process);
    });
  }

  void send_input(SimulatedPlayer& player) {
    const Client& client = player.get_client();
    const std::vector<HeldItem>& inventory = client.get_private_state().inventory;
    const std::span<const ViewObject> view = client.get_view();
    const ViewObject& object = draw_element(view);
    const Pose pose = make_random_pose(get_scheduler().draw_number());
    const auto draw_speed = [&] { return static_cast<std::int32_t>(draw_index(10'000)) - 5'000; };
    const std::size_t choice = draw_index(40);
    if (choice < 3) {
      player.send_action(make_action(draw_element(characters_), "remote_pay { amount: 3 }"));
    } else if (choice < 6 && !inventory.empty()) {
      player.send_action(
          make_item_action(draw_element(characters_), "remote_give", draw_element(inventory).id));
    } else if (choice == 6) {
      player.send_action(make_teleport_action({}, pose));
    } else if (choice < 10 && object.kind == proto::KIND_CONTAINER) {
      player.send_action(choice == 7 ? make_action(object.id, "delete_object {}")
                                     : make_teleport_action(object.id, pose));
    } else if (choice == 10) {
      proto::Action action;
      action.mutable_create_object()->set_kind(proto::KIND_CONTAINER);
      *action.mutable_create_object()->mutable_pose() = to_proto(pose);
      player.send_action(action);
    } else {
      player.send_move({draw_speed(), draw_speed(), 0});
    }
  }

  // A fault of over feed_history_retention ends in a snapshot, and a shorter one in a replay.
  void inject_overload() {
    const auto schedule_undo = [this](std::function<void()> undo) {
      const Duration duration =
          get_scheduler().draw_duration(50ms, draw_index(2) == 0 ? 500ms : 1900ms);
      get_scheduler().schedule(get_scheduler().get_time() + duration, std::move(undo));
    };
    SimulatedHost& gateway = *draw_element(city_.gateways);
    SimulatedHost& client = *draw_element(city_.players).host;
    const SimulatedCity::Replica* leader = city_.find_leader(draw_element(city_.replicas).shard);
    const std::size_t choice = draw_index(25);
    if (choice == 24) {
      if (!std::ranges::all_of(city_.gateways, &SimulatedHost::is_running)) return;
      gateway.kill();
      schedule_undo([&gateway] { gateway.restart(); });
    } else if (choice < 3) {
      gateway.pause();
      schedule_undo([&gateway] { gateway.resume(); });
    } else if (choice < 6) {
      SimulatedHost& thread = gateway.get_stage(fmt::format("clients{}", draw_index(3)));
      thread.pause();
      schedule_undo([&thread] { thread.resume(); });
    } else if (choice < 9) {
      gateway.downlink_bytes_per_second = 20'000;
      schedule_undo([&gateway] { gateway.downlink_bytes_per_second = 0; });
    } else if (choice < 11) {
      gateway.cpu_share = 0.1;
      schedule_undo([&gateway] { gateway.cpu_share = 1; });
    } else if (choice < 18) {
      client.downlink_bytes_per_second = 1'000;
      schedule_undo([&client] { client.downlink_bytes_per_second = 0; });
    } else if (choice < 19) {
      city_.cluster.get_network().reset_random_connection();
    } else if (leader != nullptr && choice < 23) {
      SimulatedHost& host = *leader->host;
      host.send_duration = 2ms;
      host.stage_delay = {10us, 80ms};
      schedule_undo([&host] {
        host.send_duration = {};
        host.stage_delay = SimulatedHost::normal_stage_delay;
      });
    } else if (leader != nullptr && city_.are_replicas_healthy(leader->shard)) {
      leader->host->kill();
      schedule_undo([host = leader->host] { host->restart(); });
    }
  }

  // Compares each view with the leaders' states. The checker compares the private states.
  std::string describe_divergence() {
    std::map<ObjectId, Object> roots;
    for (const ShardId shard : city_.list_shards()) {
      for (const Object& object : city_.get_leader_state(shard).get_store().get_elements()) {
        if (object.id != ObjectId{} && object.layers != 0) roots.emplace(object.id, object);
      }
    }
    for (const SimulatedCity::Player& player : city_.players) {
      if (!roots.contains(player.character)) return "a character is in transit";
      const std::string text = describe_view_divergence(player.get_process().get_client(), roots);
      if (!text.empty()) return fmt::format("client {} {}", to_number(player.character), text);
    }
    return "";
  }

  // Only the NPCs still move, so the audit of each frame covers them.
  static std::string describe_view_divergence(const Client& client,
                                              const std::map<ObjectId, Object>& roots) {
    const Vector3 center = roots.at(client.get_character()).pose.position;
    for (const ViewObject& shown : client.get_view()) {
      if (shown.kind == proto::KIND_NPC_VEHICLE) continue;
      const auto root = roots.find(shown.id);
      if (root == roots.end() ||
          get_distance(root->second.pose.position, shown.position) > to_quanta(0.05))
        return fmt::format("has an outdated copy of object {}", to_number(shown.id));
    }
    for (const auto& [id, root] : roots) {
      const bool is_character = root.data->kind() == proto::KIND_PLAYER_CHARACTER;
      if (root.data->kind() != proto::KIND_NPC_VEHICLE && client.find_object(id) == nullptr &&
          get_distance(root.pose.position, center) <= to_quanta(is_character ? 300 : 100))
        return fmt::format("lacks object {}", to_number(id));
    }
    return "";
  }

  std::vector<ObjectId> characters_;
  std::size_t first_frame_count_ = 0;
  SimulatedCity city_;
};

class OverloadedFeedTest : public testing::TestWithParam<std::size_t> {};

TEST_P(OverloadedFeedTest, ViewsAndPrivateStatesAreOnlyLate) {
  const std::uint64_t first_seed = read_environment_number("NIMBARA_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_environment_number("NIMBARA_OVERLOAD_SEED_COUNT", 3);
  std::size_t pause_count = 0;
  std::size_t switch_count = 0;
  const std::size_t min_switch_count = player_count * seed_count;
  // Three seeds give about 50 to 190 switches, so further ones run until enough have been checked.
  std::uint64_t run_count = 0;
  for (; run_count < seed_count || (switch_count < min_switch_count && run_count < 2 * seed_count);
       ++run_count) {
    const std::uint64_t seed = first_seed + run_count;
    OverloadedRun run(seed, /*shard_count=*/GetParam(),
                      {.node_count = GetParam() + 2,
                       .gateway_count = 3,
                       .are_gateways_advertised = seed % 2 == 0,
                       .are_views_audited = true,
                       .gateway_worker_count = 1 + seed % 3});
    const LogCapture log;
    run.run_overload();
    EXPECT_THAT(run.drain_and_check(), testing::IsEmpty()) << "seed " << seed;
    pause_count += log.count_text("its updates pause");
    switch_count += run.get_switch_count();
  }
  EXPECT_GE(pause_count, 5 * run_count);
  EXPECT_GE(switch_count, min_switch_count);
  RecordProperty("pause_count", pause_count);
  RecordProperty("switch_count", switch_count);
}

TEST_P(OverloadedFeedTest, PrivateStatesConvergeAfterALeaderLossUnderOverload) {
  const std::uint64_t first_seed = read_environment_number("NIMBARA_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_environment_number("NIMBARA_OVERLOAD_SEED_COUNT", 2);
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    OverloadedRun run(seed, /*shard_count=*/GetParam(),
                      {.node_count = GetParam() + 2,
                       .gateway_count = 3,
                       .are_views_audited = true,
                       .gateway_worker_count = 1 + seed % 3});
    const LogCapture log;
    run.run_overload_with_leader_loss(seed);
    EXPECT_THAT(run.drain_and_check(), testing::IsEmpty()) << "seed " << seed;
    EXPECT_GT(log.count_text("its updates pause"), 0U) << "seed " << seed;
  }
}

TEST_P(OverloadedFeedTest, LoginsOnSixWorkersOnlyDelayViews) {
  const std::uint64_t first_seed = read_environment_number("NIMBARA_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_environment_number("NIMBARA_OVERLOAD_SEED_COUNT", 1);
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    OverloadedRun run(seed, /*shard_count=*/GetParam(),
                      {.node_count = GetParam() + 2,
                       .gateway_count = 2 - seed % 2,
                       .are_views_audited = true,
                       .gateway_worker_count = 6});
    run.run_overload_with_logins();
    EXPECT_THAT(run.drain_and_check(), testing::IsEmpty()) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(ShardCounts, OverloadedFeedTest, testing::Values(1, 4),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace nimbara
