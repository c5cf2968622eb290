// Cheating players in a closed room on generated levels: moves, reports, couplings, doors and
// edits.
#include <fmt/format.h>

#include "game/transaction/objects.h"
#include "operations/launcher/world_division.h"
#include "tests/simulator/fault_injector.h"
#include "tests/simulator/level_editor.h"
#include "tests/simulator/scripted_city.h"
#include "tests/support/environment_variables.h"
#include "tools/world/generated_level.h"

namespace nimbara {
namespace {

constexpr Duration step_duration = 50ms;
constexpr std::size_t player_count = 6;
constexpr double max_speed_mps = 8;  // Of the vehicles too.

Vector3 make_position(double x_m, double y_m, double z_m = 0) {
  return {to_quanta(x_m), to_quanta(y_m), to_quanta(z_m)};
}

// A corridor along the border of two districts, and across another one. Its south wall has a gap at
// x = 100 m, which a locked door fills.
const level::Bounds room{make_position(90, 124), make_position(250, 132, 6)};

std::vector<level::Triangle> generate_room(std::mt19937_64& random) {
  std::vector<level::Triangle> triangles =
      generate_obstacles({make_position(104, 121, -1), make_position(250, 132, 3)}, 25, random);
  const double thickness_m = random() % 2 == 0 ? 0.01 : 0.5;
  const auto add_box = [&](Vector3 min, Vector3 max) {
    level::append_box_triangles({min, max}, triangles);
  };
  add_box(make_position(0, 0, -thickness_m), make_position(256, 256));
  add_box(make_position(0, 0, -1.0 * static_cast<double>(2 + random() % 20)),
          make_position(1, 1));  // The floor is below the ground.
  add_box(make_position(89, 123, 6), make_position(251, 133, 6 + thickness_m));
  add_box(make_position(90 - thickness_m, 123), make_position(90, 133, 6));
  add_box(make_position(250, 123), make_position(250 + thickness_m, 133, 6));
  add_box(make_position(89, 132), make_position(251, 132 + thickness_m, 6));
  add_box(make_position(89, 124 - thickness_m), make_position(99.49, 124, 6));
  add_box(make_position(100.51, 124 - thickness_m), make_position(251, 124, 6));
  add_box(make_position(99, 124 - thickness_m, 3), make_position(101, 124, 6));
  return triangles;
}

class ClosedRoomRun {
 public:
  ClosedRoomRun(std::uint64_t seed, std::size_t shard_count)
      : random_(seed),
        city_(seed, make_world(shard_count),
              {.node_count = 2 * shard_count, .are_nodes_pinned = true}) {
    for (std::size_t index = 0; index < player_count; ++index)
      city_.add_player(ObjectId{index + 1});
    for (SimulatedHost* node : city_.nodes) node->background_delay = {1ms, 300ms};
    EXPECT_TRUE(city_.cluster.run_until(
        [&] {
          return std::ranges::all_of(
              city_.players, [](const auto& player) { return player.get_process().is_active(); });
        },
        30s));
    city_.players[0].host->post([this] {
      city_.players[0].get_process().send_action(
          make_action(vehicles_.back(),
                      fmt::format("attach_object {{ parent: {} }}", to_number(vehicles_[0]))));
    });
    SimulatedPlayer& player = city_.players[0].get_process();
    EXPECT_TRUE(city_.cluster.run_until([&] { return player.find_result(1).has_value(); }, 30s));
    EXPECT_EQ(player.find_result(1), proto::RESULT_OK);
  }

  // For 5 s the players try the walls, and then they also race east.
  void play_and_check(bool has_faults) {
    for (int step = 0; step < 400 && !testing::Test::HasFailure(); ++step) {
      for (const SimulatedCity::Player& player : city_.players)
        player.host->post([this, step, &player] { send_input(player.get_process(), step >= 100); });
      if (random_() % 60 == 0) editor_.start_edit(generate_room(random_));
      if (has_faults && random_() % 40 == 0) faults_.inject_fault();
      city_.cluster.run_for(step_duration);
      check_positions(step, has_faults);
    }
    faults_.heal();
    const auto describe_edit = [&] { return editor_.is_complete() ? "" : "an edit is pending"; };
    EXPECT_THAT(city_.drain_and_check(describe_edit), testing::IsEmpty())
        << faults_.get_description();
    EXPECT_THAT(faults_.get_violations(), testing::IsEmpty());
  }

  void count_actions(std::map<std::string, std::size_t>& counts) const {
    for (const ShardId shard : city_.list_shards()) {
      for (const proto::DumpEntry& entry : city_.get_log(shard).get_dump()) {
        if (entry.verdict() != proto::VERDICT_ACCEPTED) continue;
        counts["level_edit"] += entry.record().has_change_definition();
        for (const auto& transaction : entry.record().session_record().batch().transactions())
          counts[transaction.action()] += transaction.result() == proto::RESULT_OK;
      }
    }
  }

 private:
  proto::CreateWorld make_world(std::size_t shard_count) {
    WorldBuilder builder(256);
    for (std::size_t index = 0; index < player_count; ++index)
      builder.add_character(make_pose(96.0 + static_cast<double>(index), 126), 0);
    // The last vehicle is the trailer of the first, and the first door is locked.
    for (const Pose& pose : {make_pose(98, 127.5), make_pose(101, 129), make_pose(98, 125)})
      builder.add_root(proto::KIND_PLAYER_VEHICLE, pose);
    for (const Pose& pose : {make_pose(100, 123.5), make_pose(102, 127), make_pose(128, 128)})
      builder.add_root(proto::KIND_DOOR, pose);
    proto::CreateWorld world = builder.get_world();
    define_districts(*world.mutable_definition(), shard_count);
    assign_first_shards(world);
    for (proto::Object& object : *world.mutable_objects()) {
      proto::PublicState state = game::get_public_state(object.data());
      if (object.data().kind() == proto::KIND_DOOR) {
        state.set_is_locked(doors_.empty());
        doors_.push_back(ObjectId{object.id()});
      } else if (object.data().kind() == proto::KIND_PLAYER_VEHICLE) {
        state.set_type_name("cart");
        vehicles_.push_back(ObjectId{object.id()});
      }
      object.mutable_data()->set_public_state(state.SerializeAsString());
    }
    proto::Content content;
    proto::TypeDefinition& cart = *content.add_types();
    cart.set_name("cart");
    cart.set_kind(proto::KIND_PLAYER_VEHICLE);
    cart.set_max_speed_mm_per_s(static_cast<std::uint32_t>(1'000 * max_speed_mps));
    world.mutable_definition()->set_content(content.SerializeAsString());
    bench::add_level(generate_room(random_), world);
    return world;
  }

  double draw_number(double min, double max) {
    return std::uniform_real_distribution(min, max)(random_);
  }

  void send_input(SimulatedPlayer& player, bool is_racing) {
    if (player.get_client().is_finished()) player.log_in();
    if (!player.is_active()) return;
    const Vector3 position = player.get_client().get_private_state().pose.position;
    const double east = is_racing ? 1 : draw_number(-1, 1);
    const double north = is_racing ? draw_number(-0.3, 0.3) : draw_number(-1, 0.5);
    const std::uint64_t choice = random_() % 20;
    if (choice < 3) {
      player.send_move({static_cast<std::int32_t>(20'000 * east),
                        static_cast<std::int32_t>(20'000 * north), 20'000});
    } else if (choice < 13) {
      const double length_m = std::array{0.05, 0.4, 2.2}.at(choice % 3);
      const double rise_m = random_() % 2 == 0 ? 0 : draw_number(-0.6, 1.2);
      player.report_pose(
          {.position = position + make_position(length_m * east, length_m * north, rise_m)});
    }
    if (player.has_all_results() && random_() % 3 == 0) send_action(player);
  }

  void send_action(SimulatedPlayer& player) {
    const std::uint64_t choice = random_() % 12;
    if (choice < 5) {
      player.send_action(make_action(ObjectId{1 + random_() % player_count}, "grapple {}"));
      if (choice < 3) player.send_action(make_action({}, "release {}"));
    } else if (choice < 7) {
      player.send_action(make_action({}, "release {}"));
    } else if (choice < 9) {
      player.send_action(make_action(vehicles_[random_() % vehicles_.size()], "mount {}"));
    } else if (choice < 11) {
      player.send_action(make_action({}, "dismount {}"));
    } else {
      player.send_action(make_action(doors_[random_() % doors_.size()], "toggle_door {}"));
    }
  }

  // No coupling takes an object further east than another one is, so the easternmost position obeys
  // the speed limit. A fault delays the saves, and so leaves only the limit since the start.
  void check_positions(int step, bool has_faults) {
    double east_m = 0;
    for (const ShardId shard : city_.list_shards()) {
      if (city_.find_leader(shard) == nullptr) continue;
      for (const Object& object : city_.get_leader_state(shard).get_store().get_elements()) {
        if (object.id == ObjectId{} || game::get_kind(object) == proto::KIND_DOOR) continue;
        east_m = std::max(east_m, to_meters(object.pose.position.x));
        // Only the member that steers collides.
        const Vector3 knee = object.pose.position + make_position(0, 0, 0.5);
        if (game::get_public_state(*object.data).parent() != 0 || room.overlaps({knee, knee}))
          continue;
        ADD_FAILURE() << fmt::format(
            "object {} is at [{}, {}, {}] in step {}\n{}", to_number(object.id), to_meters(knee.x),
            to_meters(knee.y), to_meters(object.pose.position.z), step, faults_.get_description());
      }
    }
    max_east_m_ = std::max(max_east_m_, east_m);
    // The tolerated jitter of reports, and that of the saves.
    constexpr double max_lead_m = max_speed_mps * (0.3 + 0.2);
    east_limit_m_ += max_speed_mps * to_seconds(step_duration);
    EXPECT_LE(max_east_m_, east_limit_m_ + max_lead_m) << "step " << step;
    if (!has_faults) east_limit_m_ = std::min(east_limit_m_, max_east_m_);
  }

  // make_world uses these, so they precede `city_`.
  std::mt19937_64 random_;
  std::vector<ObjectId> vehicles_;
  std::vector<ObjectId> doors_;

  SimulatedCity city_;
  LevelEditor editor_{city_};
  FaultInjector faults_{city_};
  double max_east_m_ = 102;
  double east_limit_m_ = max_east_m_;
};

// The parameter is the shard count.
class ClosedRoomTest : public testing::TestWithParam<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(ShardCounts, ClosedRoomTest, testing::Values(1, 4));

TEST_P(ClosedRoomTest, NobodyLeavesTheRoomOrExceedsTheSpeedLimit) {
  const std::uint64_t seed_count = read_environment_number("NIMBARA_LEVEL_SEED_COUNT", 6);
  std::map<std::string, std::size_t> counts;
  for (std::uint64_t seed = 1; seed <= seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ClosedRoomRun run(seed, GetParam());
    run.play_and_check(/*has_faults=*/seed % 3 == 0);
    run.count_actions(counts);
  }
  for (const char* name : {"mount", "dismount", "grapple", "release", "toggle_door",
                           "movement_violation", "level_edit"})
    EXPECT_GT(counts[name], 0U) << name << " is not exercised";
}

}  // namespace
}  // namespace nimbara
