// Pose reports and aimed attacks in a whole city on the demo level, at a round trip of 150 ms.
#include <fmt/format.h>

#include <numbers>

#include "combat.h"
#include "core/planted_bugs.h"
#include "game/transaction/objects.h"
#include "level/demo_level.h"
#include "level/importer.h"
#include "operations/launcher/world_division.h"
#include "physics/capsule_controller.h"
#include "protocol/codec/conversions.h"
#include "tests/simulator/fault_injector.h"
#include "tests/simulator/scripted_city.h"
#include "tests/support/environment_variables.h"
#include "tools/world/generated_level.h"

namespace nimbara {
namespace {

constexpr Duration step_duration = 50ms;
constexpr int frames_per_step = 3;
constexpr std::size_t player_count = 8;

Vector3 make_position(double x_m, double y_m, double z_m = 0) {
  return {to_quanta(x_m), to_quanta(y_m), to_quanta(z_m)};
}

// The demo level, with a pyramid of stairs at [110, 60].
const std::vector<level::Triangle>& get_triangles() {
  static const std::vector<level::Triangle> triangles = [] {
    auto result = level::import_level({level::generate_demo_level()}).geometry.collision_triangles;
    for (int index = 1; index <= 20; ++index) {
      const double radius_m = 7 - 0.3 * index;
      level::append_box_triangles({make_position(110 - radius_m, 60 - radius_m),
                                   make_position(110 + radius_m, 60 + radius_m, 0.18 * index)},
                                  result);
    }
    return result;
  }();
  return triangles;
}

// A game with its own physics, at three frames per step.
struct GameEngine {
  Vector3 home;  // It stays within about 10 m of this position.
  physics::Body body{home};
  double speed_mps = 7.8;
  Vector3 frame_displacement{};
  std::map<std::uint64_t, Vector3> reports{};  // Unacknowledged, by sequence.
  ObjectId rifle{};
};

// With four shards, the districts meet at [128, 128], below the bridge.
class CombatCity {
 public:
  CombatCity(std::uint64_t seed, std::size_t shard_count, const std::vector<Vector3>& homes)
      : city(seed, make_world(shard_count, homes),
             {.node_count = 2 * shard_count, .are_nodes_pinned = true}) {
    for (std::size_t index = 0; index < player_count; ++index) {
      const SimulatedCity::Player& player = city.add_player(ObjectId{index + 1});
      player.host->network_delay = {125ms, 175ms};
      player.get_process().observe_frame = [this, index](const ViewFrame& frame,
                                                         const Client& client) {
        for (const ObjectUpdate& update : frame.updates)
          std::ignore = client.get_displayed_pose(update.id);
        check_report(engines[index], client.get_private_state());
      };
    }
    EXPECT_TRUE(city.cluster.run_until(
        [&] {
          return std::ranges::all_of(
              city.players, [](const auto& player) { return player.get_process().is_active(); });
        },
        30s));
    city.cluster.run_for(2s);
  }

  using Behavior = std::function<void(std::size_t index, SimulatedPlayer&)>;
  // Calls `behavior` for each active player in each step.
  void run_steps(int step_count, const Behavior& behavior, bool has_faults = false) {
    for (int step = 0; step < step_count; ++step) {
      for (std::size_t index = 0; index < player_count; ++index) {
        city.players[index].host->post(
            [index, behavior, &player = city.players[index].get_process()] {
              if (player.get_client().is_finished()) player.log_in();
              if (player.is_active()) behavior(index, player);
            });
      }
      if (has_faults && draw_number(0, 1) < 0.05) faults_.inject_fault();
      city.cluster.run_for(step_duration);
    }
    faults_.heal();
  }

  // Turns about twice a second, and jumps about every 3 s.
  void run_and_report(std::size_t index, SimulatedPlayer& player) {
    GameEngine& engine = engines[index];
    if (draw_number(0, 1) < 0.1) {
      const Vector3 offset = engine.home - engine.body.position;
      const double angle = to_meters(get_distance({}, offset)) > 8
                               ? std::atan2(offset.y, offset.x) + draw_number(-1, 1)
                               : draw_number(0, 2 * std::numbers::pi);
      const double length_m = engine.speed_mps * to_seconds(step_duration) / frames_per_step;
      engine.frame_displacement =
          make_position(length_m * std::cos(angle), length_m * std::sin(angle));
    }
    for (int frame = 0; frame < frames_per_step; ++frame) {
      engine.body = physics::step_body(physics::LocalGeometry(mesh_), engine.body,
                                       {engine.frame_displacement, draw_number(0, 1) < 0.005},
                                       step_duration / frames_per_step);
    }
    report_position(index, player, engine.body.position);
  }

  void report_position(std::size_t index, SimulatedPlayer& player, Vector3 position) {
    engines[index].reports[player.report_pose({.position = position})] = position;
  }

  // Aims near a random object in view. Sends the shot if it hits on the shooter's screen.
  void try_shot(std::size_t index, SimulatedPlayer& player, bool spares_npcs = false) {
    const Client& client = player.get_client();
    const ViewObject& object =
        client.get_view()[city.cluster.get_scheduler().draw_number() % client.get_view().size()];
    if (spares_npcs && object.kind != proto::KIND_PLAYER_CHARACTER) return;
    const Vector3 eye = engines[index].body.position + make_position(0, 0, 1.5);
    const Vector3 point =
        client.get_displayed_pose(object.id).value_or(DisplayedPose{}).position +
        make_position(draw_number(-0.3, 0.3), draw_number(-0.3, 0.3), draw_number(0.1, 1.7));
    const proto::Action shot = make_shot(client, engines[index].rifle, eye, point - eye);
    if (ObjectId{shot.target()} == object.id && !mesh_.cast_ray(eye, point))
      shots_.emplace_back(&player, player.send_action(shot));
  }

  [[nodiscard]] std::size_t get_shot_count() const { return shots_.size(); }
  [[nodiscard]] std::size_t count_accepted_shots() const {
    return std::ranges::count_if(shots_, [](const auto& shot) {
      return shot.first->find_result(shot.second) == proto::RESULT_OK;
    });
  }

  // Returns the sum of all damage. Each hit deals 1.
  std::size_t drain_and_check() {
    std::size_t damage = 0;
    const auto sum_damage = [&] {
      damage = 0;
      std::size_t object_count = 0;
      for (const ShardId shard : city.list_shards()) {
        for (const Object& object : city.get_leader_state(shard).get_store().get_elements()) {
          if (object.id == ObjectId{} || !object.is_root()) continue;
          damage += game::get_public_state(*object.data).damage();
          ++object_count;
        }
      }
      return object_count == root_count ? "" : "a root is in transit";
    };
    EXPECT_THAT(city.drain_and_check(sum_damage), testing::IsEmpty()) << faults_.get_description();
    EXPECT_THAT(faults_.get_violations(), testing::IsEmpty());
    return damage;
  }

  double draw_number(double min, double max) {
    return std::lerp(min, max, city.cluster.get_scheduler().draw_fraction());
  }

  // make_world sets these, so they precede `city`.
  std::vector<GameEngine> engines;
  ObjectId car{};  // At the first home.
  std::size_t root_count = 0;

  std::size_t adopted_count = 0;
  std::size_t refused_count = 0;
  SimulatedCity city;

 private:
  proto::CreateWorld make_world(std::size_t shard_count, const std::vector<Vector3>& homes) {
    WorldBuilder builder(256);
    for (std::size_t index = 0; index < player_count; ++index) {
      engines.push_back({homes[index % homes.size()]});
      builder.add_character({.position = engines.back().home}, 0);
    }
    for (std::size_t index = 0; index < player_count; ++index)
      builder.add_item(ObjectId{index + 1}, 0);
    builder.add_root(proto::KIND_PLAYER_VEHICLE, {.position = homes.front()});
    builder.add_driving_npc(make_pose(110, 125), make_pose(250, 125), 2'000);
    proto::CreateWorld world = builder.get_world();
    // It wanders on the hill, and across a district border.
    proto::Route route;
    route.set_speed_mm_per_s(12'000);
    route.set_wander_radius(to_quanta(50));
    *route.mutable_wander_center() = to_proto(make_position(90, 160, 12));
    *world.add_objects() =
        game::make_npc(proto::KIND_NPC_PEDESTRIAN, ObjectId(world.objects_size() + 1),
                       {.position = make_position(60, 196, 12)}, route);
    proto::Content content;
    proto::TypeDefinition& rifle = *content.add_types();
    rifle.set_name("rifle");
    rifle.set_kind(proto::KIND_ITEM);
    rifle.mutable_public_state()->set_weapon_damage(1);
    rifle.mutable_public_state()->set_weapon_range_mm(300'000);
    rifle.mutable_public_state()->set_attack_interval_ms(50);
    world.mutable_definition()->set_content(content.SerializeAsString());
    bench::add_level(get_triangles(), world);
    define_districts(*world.mutable_definition(), shard_count);
    assign_first_shards(world);
    for (proto::Object& object : *world.mutable_objects()) {
      proto::PublicState state =
          object.holder() == 0 ? game::get_public_state(object.data()) : rifle.public_state();
      state.set_max_health(1'000'000);
      object.mutable_data()->set_public_state(state.SerializeAsString());
      if (object.holder() != 0) engines[object.holder() - 1].rifle = ObjectId{object.id()};
      if (object.data().kind() == proto::KIND_PLAYER_VEHICLE) car = ObjectId{object.id()};
      root_count += object.holder() == 0;
    }
    return world;
  }

  // Stricter than the client library: any difference is a correction.
  void check_report(GameEngine& engine, const PrivateState& saved) {
    const auto report = engine.reports.extract(saved.last_move_sequence);
    if (!report) return;
    const bool is_adopted = report.mapped() == saved.pose.position;
    ++(is_adopted ? adopted_count : refused_count);
    if (is_adopted || engine.body.position == saved.pose.position) return;
    engine.body = {saved.pose.position};
    engine.reports.clear();
  }

  const level::CollisionMesh mesh_{get_triangles()};
  FaultInjector faults_{city};
  std::vector<std::pair<const SimulatedPlayer*, std::uint64_t>> shots_;
};

std::vector<Vector3> list_homes_at_the_bridge() {
  return {make_position(128, 128), make_position(118, 124), make_position(138, 132),
          make_position(128, 128, 5.5), make_position(165, 128)};
}

// The parameter is the shard count. NIMBARA_LEVEL_SEED_COUNT sets the number of runs.
class LevelCombatTest : public testing::TestWithParam<std::size_t> {
 protected:
  static std::uint64_t get_seed_count(std::uint64_t default_count) {
    return read_environment_number("NIMBARA_LEVEL_SEED_COUNT", default_count);
  }
};
INSTANTIATE_TEST_SUITE_P(ShardCounts, LevelCombatTest, testing::Values(1, 4));

TEST_P(LevelCombatTest, NoHonestReportIsCorrected) {
  std::size_t report_count = 0;
  std::size_t refused_count = 0;
  for (std::uint64_t seed = 1; seed <= get_seed_count(1); ++seed) {
    CombatCity run(
        seed, GetParam(),
        {make_position(128, 112, 5.5), make_position(128, 128, 5.5), make_position(110, 60, 3.6),
         make_position(102, 60), make_position(212, 74, 3.5), make_position(172, 74),
         make_position(46, 46), make_position(100, 150)});
    run.engines[0].speed_mps = 25;
    run.run_steps(1, [&](std::size_t index, SimulatedPlayer& player) {
      if (index == 0) player.send_action(make_action(run.car, "mount {}"));
    });
    run.city.cluster.run_for(1s);
    run.run_steps(1'000, std::bind_front(&CombatCity::run_and_report, &run));
    run.drain_and_check();
    report_count += run.adopted_count + run.refused_count;
    refused_count += run.refused_count;
  }
  fmt::print("{} of {} reports were corrected\n", refused_count, report_count);
  EXPECT_GT(report_count, 5'000U);
  EXPECT_EQ(refused_count, 0U);
}

TEST_P(LevelCombatTest, NoneOf10000CheatingReportsIsAdopted) {
  // Beside the wall of a house, on the first deck, on the bridge, and beside a pillar of the
  // bridge.
  CombatCity run(1, GetParam(),
                 {make_position(15.5, 20), make_position(190, 50, 3.5),
                  make_position(128, 128, 5.5), make_position(123.5, 112)});
  const auto send_cheat = [&](std::size_t index, SimulatedPlayer& player) {
    const Vector3 home = run.engines[index].home;
    const double angle = run.draw_number(0, 2 * std::numbers::pi);
    const double length_m = run.draw_number(2.5, 10);
    const std::array offsets{home.z == 0
                                 ? make_position(run.draw_number(0.5, 2),
                                                 run.draw_number(-0.3, 0.3), run.draw_number(0, 1))
                                 : make_position(run.draw_number(-1, 1), run.draw_number(-1, 1),
                                                 run.draw_number(-3.5, -0.25)),
                             make_position(length_m * std::cos(angle), length_m * std::sin(angle)),
                             make_position(run.draw_number(-1, 0), 0, run.draw_number(1.6, 6))};
    run.report_position(index, player,
                        home + offsets.at(static_cast<std::size_t>(run.draw_number(0, 3))));
  };
  for (int count = 0; count < 30 && run.refused_count < 10'000; ++count)
    run.run_steps(100, send_cheat);
  run.drain_and_check();
  EXPECT_GE(run.refused_count, 10'000U);
  EXPECT_EQ(run.adopted_count, 0U);
}

TEST_P(LevelCombatTest, AtLeast99PercentOfTheHitsOnScreenCount) {
  std::size_t shot_count = 0;
  std::size_t hit_count = 0;
  for (std::uint64_t seed = 1; seed <= get_seed_count(1); ++seed) {
    CombatCity run(seed, GetParam(), list_homes_at_the_bridge());
    run.run_steps(1'000, [&](std::size_t index, SimulatedPlayer& player) {
      run.run_and_report(index, player);
      if (run.draw_number(0, 1) < 0.25) run.try_shot(index, player);
    });
    hit_count += run.drain_and_check();
    shot_count += run.get_shot_count();
  }
  fmt::print("{} of {} shots have counted\n", hit_count, shot_count);
  EXPECT_GT(shot_count, 1'000U);
  EXPECT_LE(hit_count, shot_count);
  EXPECT_GE(100 * hit_count, 99 * shot_count);
}

TEST_P(LevelCombatTest, MovesReportsAndShotsViolateNothingDespiteFaults) {
  for (std::uint64_t seed = 1; seed <= get_seed_count(3); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    CombatCity run(seed, GetParam(), list_homes_at_the_bridge());
    const auto play_step = [&](std::size_t index, SimulatedPlayer& player) {
      if (index % 2 == 0) {
        run.run_and_report(index, player);
        if (player.has_all_results()) run.try_shot(index, player);
      } else if (run.draw_number(0, 1) < 0.1) {
        player.send_move({static_cast<std::int32_t>(run.draw_number(-9'000, 9'000)),
                          static_cast<std::int32_t>(run.draw_number(-9'000, 9'000))});
      }
    };
    run.run_steps(40, play_step);
    run.run_steps(300, play_step, /*has_faults=*/true);
    EXPECT_THAT(run.drain_and_check(),
                testing::AllOf(testing::Gt(0U), testing::Le(run.get_shot_count())));
  }
}

TEST_P(LevelCombatTest, EachHitOfAStandingTargetCountsExactlyOnceDespiteFaults) {
  for (std::uint64_t seed = 1; seed <= get_seed_count(3); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    CombatCity run(seed, GetParam(),
                   {make_position(126, 115, 5.5), make_position(130, 115, 5.5),
                    make_position(126, 141, 5.5), make_position(130, 141, 5.5)});
    const auto shoot_character = [&](std::size_t index, SimulatedPlayer& player) {
      if (player.has_all_results()) run.try_shot(index, player, /*spares_npcs=*/true);
    };
    run.run_steps(20, shoot_character);
    run.run_steps(300, shoot_character, /*has_faults=*/true);
    const std::size_t damage = run.drain_and_check();
    EXPECT_EQ(damage, run.count_accepted_shots());
    EXPECT_GT(damage, 10U);
  }
}

// Each player tries one cheat, on the bridge, below it or in the air. Returns the violations.
std::vector<std::string> check_cheaters(std::size_t shard_count) {
  CombatCity run(
      1, shard_count,
      {make_position(126, 126, 5.5), make_position(130, 130, 5.5), make_position(130, 126),
       make_position(126, 130), make_position(140, 128), make_position(150, 128, 8)});
  run.run_steps(100, [&](std::size_t index, SimulatedPlayer& player) {
    const Vector3 home = run.engines[index].home;
    if (index == 4) return run.report_position(index, player, home + make_position(0, 0, 4));
    if (index > 4 || !player.has_all_results()) return;
    const std::size_t target_index = index == 0 ? 1 : 0;
    const Vector3 displayed = run.engines[target_index].home + make_position(index == 1 ? 3 : 0, 0);
    proto::Action shot = make_item_action(run.city.players[target_index].character, "attack",
                                          run.engines[index].rifle);
    if (index != 3) {
      proto::Aim& aim = *shot.mutable_attack()->mutable_aim();
      *aim.mutable_target_position() = to_proto(displayed);
      *aim.mutable_direction() = to_proto(displayed + make_position(index == 0 ? 2 : 0, 0) - home);
    }
    player.send_action(shot);
  });
  run.city.cluster.run_for(3s);
  return run.city.drain_and_check();
}

TEST_P(LevelCombatTest, CheatersViolateNothing) {
  EXPECT_THAT(check_cheaters(GetParam()), testing::IsEmpty());
}

TEST_P(LevelCombatTest, CheckerFindsEachPlantedBug) {
  if (!can_plant_bugs) GTEST_SKIP() << "needs the CMake option NIMBARA_PLANTED_BUGS";
  for (const auto& [name, expected_message] :
       {std::pair{"report_ignores_height", "vertically in one step"},
        {"body_ignores_gravity", "has hovered"},
        {"wanderer_ignores_ground", "has left the ground"},
        {"shot_ignores_direction", "passes beside"},
        {"shot_trusts_displayed_position", "no client can have displayed"},
        {"shot_ignores_cover", "the level hides it"},
        {"sight_ignores_level", "the level hides it"}}) {
    plant_bug(name);
    const std::vector<std::string> violations = check_cheaters(GetParam());
    plant_bug("");
    EXPECT_THAT(violations, testing::Contains(testing::HasSubstr(expected_message))) << name;
  }
}

}  // namespace
}  // namespace nimbara
