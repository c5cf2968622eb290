// Levels in a whole city: their upload, replacement and use, with and without faults.
#include <fmt/format.h>

#include <fstream>

#include "game/space/route.h"
#include "game/transaction/custom_fields.h"
#include "game/transaction/objects.h"
#include "level/demo_level.h"
#include "level/glb_writer.h"
#include "level/importer.h"
#include "level/level_codec.h"
#include "operations/launcher/world_division.h"
#include "tests/simulator/fault_injector.h"
#include "tests/simulator/scripted_city.h"
#include "tests/simulator/simulated_administrator.h"
#include "tests/support/environment_variables.h"
#include "tests/support/temporary_directory.h"
#include "world/change_planner.h"
#include "world/edit_barrier.h"
#include "world/level_builder.h"

namespace nimbara {
namespace {

constexpr Duration poll_interval = 25ms;
constexpr Duration timeout = 60s;
constexpr int walled_level_number = 3;  // It has a wall east of the safe.

constexpr const char* world_text = R"(
  bounds_m = [0, 0, 256, 256]
  spawn_points = [{ position_m = [10, 10] }]
  level.file = 'city.glb'
  zones.first_deck = { area_m = [168, 40, 216, 72], min_z_m = 3, max_z_m = 4.5 }
  types.character.fields.entry_count.type = 'integer'
  types.pistol = { kind = 'item', weapon_damage = 10, weapon_range_m = 50 }
  [placements]
  walker = { type = 'npc_pedestrian', position_m = [60, 196, 12], unique_key = 'walker' }
  gate = { type = 'door', position_m = [190, 52], unique_key = 'gate' }
  [placements.safe]
  type = 'container'
  position_m = [190, 50, 3.5]
  unique_key = 'safe'
  items = [{ type = 'pistol' }]
)";

// Level N has a pedestal that is N metres high.
constexpr const char* script_text = R"lua(
nimbara.define_action("check_level", function(player, min_number)
  if nimbara.get_ground_height({ x = 2, y = 2, z = 50 }) < math.max(min_number, level_number) then
    nimbara.refuse("the level is outdated")
  end
end)
nimbara.define_action("send_walker", function()
  assert(nimbara.set_destination(nimbara.find_by_key("walker"), 8, { x = 190, y = 50, z = 10.5 }))
end)
nimbara.on_zone_enter("first_deck", function(player)
  player.fields.entry_count = player.fields.entry_count + 1
end))lua";

Pose make_raised_pose(double x_m, double y_m, double z_m) {
  return {.position = {to_quanta(x_m), to_quanta(y_m), to_quanta(z_m)}};
}

std::string make_level_file(int level_number) {
  static const std::vector<level::Triangle> demo_triangles =
      level::import_level({level::generate_demo_level()}).geometry.collision_triangles;
  // The copy spreads the model over several chunks.
  std::array<level::ColoredMesh, 2> meshes{
      {{"City", {}, demo_triangles}, {"Copy-nocol", {}, demo_triangles}}};
  level::append_box_triangles({{}, make_raised_pose(4, 4, level_number).position},
                              meshes[0].triangles);
  if (level_number == walled_level_number) {
    level::append_box_triangles(
        {make_raised_pose(190.4, 49, 3.5).position, make_raised_pose(190.5, 51, 6).position},
        meshes[0].triangles);
  }
  return level::write_glb(meshes);
}

using BuiltWorld = std::pair<world::World, assets::ChunkMap>;

BuiltWorld build_world(const world::SourceFiles& files, const std::string& level_file) {
  const TemporaryDirectory directory;
  std::ofstream(directory.get_path() / "city.glb") << level_file;
  world::World world = world::parse_world(files);
  assets::ChunkMap chunks = world::LevelBuilder(directory.get_path(), 1).add_assets(world);
  return {std::move(world), std::move(chunks)};
}

BuiltWorld build_numbered_world(int level_number) {
  return build_world(
      {{"world.toml", world_text},
       {"scripts/main.lua", fmt::format("local level_number = {}{}", level_number, script_text)}},
      make_level_file(level_number));
}

// Its methods throw std::runtime_error after a timeout.
class LevelCity {
 public:
  LevelCity(std::uint64_t seed, std::size_t shard_count, std::size_t nodes_per_shard = 2)
      : city(seed, make_world(shard_count),
             {.node_count = nodes_per_shard * shard_count, .are_nodes_pinned = true}) {
    std::vector<std::vector<std::string>> addresses(shard_count);
    for (const auto& replica : city.replicas)
      addresses[to_number(replica.shard)].push_back(replica.options.address);
    administrator_host_.start([addresses](Environment& environment) {
      return std::make_unique<SimulatedAdministrator>(environment, addresses);
    });
    const proto::CreateWorld world = make_world(shard_count);
    for (const proto::Object& character : world.objects())
      city.add_player(ObjectId{character.id()});
    wait_for_players();
  }

  void start_faults(Duration duration) { fault_end_time_ = get_time() + duration; }

  // Returns once the edit is in effect everywhere.
  void apply_level(int level_number) {
    // Shared by all cities, so that each navmesh is baked once.
    static std::map<int, std::pair<world::World, assets::ChunkMap>> edits;
    auto& [world, chunks] = edits[level_number];
    if (chunks.empty()) std::tie(world, chunks) = build_numbered_world(level_number);
    apply_world(world, chunks);
    completed_level_number_ = level_number;
  }

  void apply_world(const world::World& world, const assets::ChunkMap& chunks) {
    save_edit(world, chunks);
    world::EditBarrier barrier(get_state({}).get_metadata().definition->version(),
                               city.list_shards().size());
    const auto request_statuses = [&] {
      administrator_host_.post([this] { get_administrator().request_statuses(); });
      run_for(poll_interval);
      return get_administrator().get_statuses();
    };
    wait_until("the edit", [&] { return barrier.process_statuses(request_statuses()).empty(); });
  }

  proto::ResultCode run_action(std::size_t player_index, const proto::Action& action) {
    wait_for_players();
    SimulatedPlayer& player = city.players[player_index].get_process();
    std::uint64_t sequence = 0;
    city.players[player_index].host->post([&] { sequence = player.send_action(action); });
    std::optional<proto::ResultCode> result;
    wait_until("a result", [&] { return (result = player.find_result(sequence)).has_value(); });
    return result.value_or(proto::RESULT_MALFORMED);
  }

  void teleport_player(std::size_t player_index, double x_m, double y_m, double z_m) {
    ASSERT_EQ(run_action(player_index, make_teleport_action({}, make_raised_pose(x_m, y_m, z_m))),
              proto::RESULT_OK);
    run_for(500ms);
  }

  bool can_inspect_safe() {
    SimulatedPlayer& player = city.players[0].get_process();
    city.players[0].host->post([&] { player.inspect(get_id("safe")); });
    run_for(500ms);
    return player.get_client().get_inspection().is_accessible;
  }

  // Returns the state of the running replica that has applied most, or an empty state.
  const Authority& get_state(ShardId shard) {
    static const Authority empty_state;
    const Authority* newest_state = &empty_state;
    for (const SimulatedCity::Replica& replica : city.replicas) {
      if (replica.shard != shard || replica.find_process() == nullptr) continue;
      const Authority& state = replica.find_process()->get_authority();
      if (state.get_metadata().index > newest_state->get_metadata().index) newest_state = &state;
    }
    return *newest_state;
  }

  ObjectId get_id(const std::string& key) { return get_state({}).find_key_owner(key); }

  // Returns null while the object is between two shards.
  const Object* find_object(ObjectId id) {
    for (const ShardId shard : city.list_shards()) {
      if (const Object* object = get_state(shard).get_store().find(id)) return object;
    }
    return nullptr;
  }

  void wait_until(const std::string& description, const std::function<bool()>& condition) {
    for (const Instant deadline = get_time() + timeout; !condition(); run_for(poll_interval)) {
      if (get_time() < deadline) continue;
      throw std::runtime_error(
          fmt::format("timeout while waiting for {}\n{}", description, faults_.get_description()));
    }
  }

  void wait_for_healing() {
    wait_until("the end of the faults", [&] { return !fault_end_time_; });
    wait_for_players();
  }

  void run_for(Duration duration) {
    Scheduler& scheduler = city.cluster.get_scheduler();
    for (Duration elapsed{}; elapsed < duration; elapsed += poll_interval) {
      if (fault_end_time_ && get_time() >= *fault_end_time_) {
        faults_.heal();
        fault_end_time_.reset();
      }
      if (fault_end_time_ && scheduler.draw_number() % 20 == 0) faults_.inject_fault();
      if (is_level_checked && scheduler.draw_number() % 4 == 0) send_level_check();
      city.cluster.run_for(poll_interval);
    }
  }

  // Returns how many actions have found the expected level.
  std::size_t expect_no_violations() {
    is_level_checked = false;
    wait_for_healing();
    EXPECT_THAT(city.drain_and_check(), testing::IsEmpty()) << faults_.get_description();
    EXPECT_THAT(faults_.get_violations(), testing::IsEmpty());
    return std::ranges::count_if(level_checks_, [](const auto& check) {
      const std::optional<proto::ResultCode> result = check.first->find_result(check.second);
      EXPECT_THAT(result, testing::AnyOf(proto::RESULT_OK, proto::RESULT_UNAVAILABLE));
      return result == proto::RESULT_OK;
    });
  }

  SimulatedCity city;
  // The players require a level as new as their node's scripts, and as the last completed edit.
  bool is_level_checked = false;

 private:
  static proto::CreateWorld make_world(std::size_t shard_count) {
    WorldBuilder builder(256);
    for (const double x_m : {10, 246}) {
      for (const double y_m : {10, 246}) builder.add_character(make_pose(x_m, y_m), 100);
    }
    proto::CreateWorld world = builder.get_world();
    define_districts(*world.mutable_definition(), shard_count);
    assign_first_shards(world);
    return world;
  }

  Instant get_time() { return city.cluster.get_scheduler().get_time(); }

  SimulatedAdministrator& get_administrator() {
    return *administrator_host_.get_process<SimulatedAdministrator>();
  }

  void save_edit(const world::World& world, const assets::ChunkMap& chunks) {
    wait_until("the definition", [&] {
      const ShardMetadata& metadata = get_state({}).get_metadata();
      if (!metadata.definition) return false;
      const auto plan = world::plan_change(world, *metadata.definition);
      if (!plan) return true;
      proto::ToReplica request;
      proto::Record& record = *request.mutable_proposal()->mutable_record();
      const auto missing_hashes =
          assets::list_missing_chunks(world.definition, metadata.asset_chunks);
      // The log must refuse a definition that comes too early.
      if (missing_hashes.empty() || city.cluster.get_scheduler().draw_number() % 2 == 0) {
        *record.mutable_change_definition() = plan->change;
      } else {
        record.mutable_store_chunk()->set_data(*chunks.at(missing_hashes.front()));
      }
      administrator_host_.post([this, request] { get_administrator().send_request({}, request); });
      return false;
    });
  }

  void wait_for_players() {
    wait_until("the logins", [&] {
      return std::ranges::all_of(city.players, [&](const SimulatedCity::Player& player) {
        SimulatedPlayer& process = player.get_process();
        if (process.get_client().is_finished()) player.host->post([&process] { process.log_in(); });
        return process.is_active();
      });
    });
  }

  void send_level_check() {
    const SimulatedCity::Player& player =
        city.players[city.cluster.get_scheduler().draw_number() % city.players.size()];
    player.host->post([this, &process = player.get_process()] {
      if (!process.is_active() || !process.has_all_results()) return;
      const std::string text = fmt::format(
          "script {{ name: 'check_level' arguments {{ integer: {} }} }}", completed_level_number_);
      level_checks_.emplace_back(&process, process.send_action(make_action({}, text)));
    });
  }

  SimulatedHost& administrator_host_ = city.cluster.add_host("administrator", Role::administrator);
  FaultInjector faults_{city};
  std::optional<Instant> fault_end_time_;
  int completed_level_number_ = 0;
  std::vector<std::pair<SimulatedPlayer*, std::uint64_t>> level_checks_;
};

void run_seeds(const std::function<void(std::uint64_t seed)>& run) {
  const std::uint64_t seed_count = read_environment_number("NIMBARA_LEVEL_SEED_COUNT", 3);
  for (std::uint64_t seed = 1; seed <= seed_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ASSERT_NO_THROW(run(seed));
  }
}

// The parameter is the shard count.
class LevelTest : public testing::TestWithParam<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(ShardCounts, LevelTest, testing::Values(1, 4));

TEST_P(LevelTest, CompletedReplacementHoldsEverywhereDespiteFaults) {
  std::size_t check_count = 0;
  run_seeds([&](std::uint64_t seed) {
    LevelCity run(seed, GetParam());
    for (SimulatedHost* node : run.city.nodes) node->background_delay = {1ms, 600ms};
    for (int level_number = 1; level_number <= 3; ++level_number) {
      run.start_faults(3s);
      run.apply_level(level_number);
      run.is_level_checked = true;
      run.run_for(1s);
    }
    check_count += run.expect_no_violations();
    for (const ShardId shard : run.city.list_shards()) {
      const ShardMetadata& metadata = run.get_state(shard).get_metadata();
      EXPECT_GT(metadata.definition->levels(0).model().chunk_hashes_size(), 1);
      EXPECT_EQ(metadata.asset_chunks.size(), assets::list_chunks(*metadata.definition).size());
    }
  });
  EXPECT_GT(check_count, 20U);
}

// Returns the position after each step of the route of `npc`.
std::vector<Vector3> predict_positions(Object npc, const proto::WorldDefinition& definition) {
  const game::Terrain terrain(definition);
  proto::Route route = game::get_server_state(*npc.data).route();
  std::vector<Vector3> positions{npc.pose.position};
  while (true) {
    const game::Leg leg = game::plan_leg(terrain, definition.tick_hz(), npc, route);
    if (leg.step_count == 0) return positions;
    npc.pose.velocity = leg.velocity;
    for (std::uint32_t step = 0; step < leg.step_count; ++step)
      positions.push_back(npc.pose.position = npc.pose.position + leg.velocity);
  }
}

TEST_P(LevelTest, NpcWalksFromTheHillToTheRoofOnOnePathDespiteFaults) {
  run_seeds([&](std::uint64_t seed) {
    LevelCity run(seed, GetParam());
    run.apply_level(1);
    const ObjectId walker = run.get_id("walker");
    ASSERT_EQ(run.run_action(0, make_action({}, "script { name: 'send_walker' }")),
              proto::RESULT_OK);
    const Object* npc = nullptr;
    run.wait_until("the first step", [&] {
      return (npc = run.find_object(walker)) != nullptr && npc->pose.velocity != Vector3{};
    });
    const int waypoint_count = game::get_server_state(*npc->data).route().waypoints_size();
    const std::vector<Vector3> expected_positions =
        predict_positions(*npc, *run.get_state({}).get_metadata().definition);
    EXPECT_GT(expected_positions.size(), 15U * waypoint_count);
    EXPECT_LT(get_distance(expected_positions.back(), make_raised_pose(190, 50, 10.5).position), 4);
    const Epoch first_epoch = npc->epoch;

    run.run_for(2s);
    SimulatedHost* owner = run.city.find_owner(walker);
    ASSERT_NE(owner, nullptr);
    owner->kill();
    run.start_faults(20s);
    for (const double z_m : {3.5, 10.5}) {
      run.wait_until("the next deck", [&] {
        npc = run.find_object(walker);
        if (npc == nullptr) return false;
        const Vector3 position = npc->pose.position;
        // A restarted replica replays the time before the walk.
        if (npc->epoch > first_epoch && std::ranges::count(expected_positions, position) == 0)
          throw std::runtime_error("the NPC has left its path");
        return z_m > 4 ? position == expected_positions.back()
                       : position.x > to_quanta(168) && position.z >= to_quanta(z_m);
      });
    }
    EXPECT_GT(npc->epoch, first_epoch);
    run.expect_no_violations();
  });
}

TEST_P(LevelTest, PlacementsInEveryDistrictWaitForTheirLevel) {
  LevelCity run(1, GetParam());
  const auto apply_ground = [&](double z_m, const std::string& placements) {
    std::array<level::ColoredMesh, 1> meshes{{{"Ground"}}};
    level::append_box_triangles(
        {make_raised_pose(0, 0, z_m - 1).position, make_raised_pose(256, 256, z_m).position},
        meshes[0].triangles);
    const auto [world, chunks] =
        build_world({{"world.toml",
                      "bounds_m = [0, 0, 256, 256]\nspawn_points = [{ position_m = [10, 10] }]\n"
                      "level = { file = 'city.glb', has_navmesh = false }\n[placements]\n" +
                          placements}},
                    level::write_glb(meshes));
    run.apply_world(world, chunks);
  };
  apply_ground(0, "");
  // The other shards get the placements before they have copied the chunks and the definition.
  std::string placements;
  for (const int x_m : {20, 230}) {
    for (const int y_m : {20, 230}) {
      placements += fmt::format(
          "car_{0}_{1} = {{ type = 'vehicle', position_m = [{0}, {1}, 3], unique_key = '{0} {1}' "
          "}}\n",
          x_m, y_m);
    }
  }
  for (SimulatedHost* node : run.city.nodes) node->background_delay = {1s, 1s};
  apply_ground(3, placements);
  run.run_for(2s);
  for (const char* key : {"20 20", "20 230", "230 20", "230 230"})
    EXPECT_EQ(run.find_object(run.get_id(key))->pose.position.z, to_quanta(3)) << key;
}

TEST_P(LevelTest, FloorBlocksReachInspectionAndAttacksAndSeparatesZones) {
  LevelCity run(1, GetParam());
  run.apply_level(1);
  const ObjectId safe = run.get_id("safe");
  const ObjectId pistol = get_successor(safe);
  const ObjectId victim = run.city.players[1].character;
  const auto count_zone_entries = [&] {
    const Object& character = *run.find_object(run.city.players[0].character);
    return game::collect_saved_fields(*character.data)["entry_count"].integer();
  };
  const auto attack_victim = [&] {
    std::ignore = run.run_action(0, make_item_action(victim, "attack", pistol));
    run.run_for(1s);
    return game::get_public_state(*run.find_object(victim)->data).damage();
  };

  // At 2.9 m, the eye height is above the ceiling.
  for (const double z_m : {0.0, 2.9, 7.0}) {
    run.teleport_player(0, 191, 50, z_m);
    EXPECT_FALSE(run.can_inspect_safe()) << z_m;
    EXPECT_EQ(run.run_action(0, make_item_action(safe, "take", pistol)), proto::RESULT_OBSTRUCTED);
  }
  EXPECT_EQ(count_zone_entries(), 0);
  run.teleport_player(0, 191, 50, 3.5);
  EXPECT_EQ(count_zone_entries(), 1);
  EXPECT_TRUE(run.can_inspect_safe());
  EXPECT_EQ(run.run_action(0, make_item_action(safe, "take", pistol)), proto::RESULT_OK);
  const proto::Action open_gate = make_action(run.get_id("gate"), "toggle_door {}");
  EXPECT_EQ(run.run_action(0, open_gate), proto::RESULT_OBSTRUCTED);

  run.teleport_player(1, 195, 50, 0);
  EXPECT_EQ(run.run_action(1, open_gate), proto::RESULT_OK);
  EXPECT_EQ(attack_victim(), 0U);
  run.teleport_player(1, 195, 50, 3.5);
  EXPECT_EQ(attack_victim(), 10U);

  // A fall enters the zone too.
  run.teleport_player(0, 191, 50, 4.8);
  run.run_for(1s);
  EXPECT_EQ(count_zone_entries(), 2);
}

TEST(LevelLoadTest, NodeGetsNoPartitionUntilItHasLoadedTheLevelAndThenLoadsNothing) {
  LevelCity run(1, /*shard_count=*/1, /*nodes_per_shard=*/1);
  run.apply_level(1);
  const ObjectId safe = run.get_id("safe");
  SimulatedHost& node = *run.city.nodes.front();
  node.kill();
  node.background_delay = {3s, 3s};
  node.restart();
  run.run_for(1s);
  node.background_delay = {1ms, 1ms};  // For the scripts.
  run.run_for(1500ms);
  EXPECT_EQ(run.get_state({}).get_metadata().map.partitions_size(), 0);
  run.wait_until("the grant",
                 [&] { return run.get_state({}).get_metadata().map.partitions_size() == 1; });
  run.run_for(1s);

  // Its next session runs one background job, which loads the scripts.
  const SessionId first_session = run.find_object(safe)->session;
  node.background_delay = {3s, 3s};
  node.pause();
  run.wait_until("the timeout",
                 [&] { return run.get_state({}).find_open_session(first_session) == nullptr; });
  node.resume();
  run.run_for(4s);
  EXPECT_NE(run.get_state({}).find_open_session(run.find_object(safe)->session), nullptr);
  run.is_level_checked = true;
  run.run_for(1s);
  EXPECT_GT(run.expect_no_violations(), 0U);
}

TEST(LevelLoadTest, GatewayShowsNothingThroughAFloorWhileItLoads) {
  LevelCity run(1, /*shard_count=*/1);
  run.apply_level(1);
  for (SimulatedHost* gateway : run.city.gateways) {
    gateway->kill();
    gateway->background_delay = {10s, 10s};  // For the geometry, and again for the model.
    gateway->restart();
  }
  run.run_for(2s);
  run.teleport_player(0, 191, 50, 0);
  EXPECT_FALSE(run.can_inspect_safe());
  run.teleport_player(0, 191, 50, 3.5);
  run.run_for(8s);
  EXPECT_TRUE(run.can_inspect_safe());
}

TEST(LevelLoadTest, GatewayDecidesNoInspectionByAReplacedLevel) {
  LevelCity run(1, /*shard_count=*/1);
  run.apply_level(1);
  run.teleport_player(0, 191, 50, 3.5);
  const Inspection& inspection = run.city.players[0].get_process().get_client().get_inspection();
  for (SimulatedHost* gateway : run.city.gateways) gateway->background_delay = {5s, 5s};
  run.apply_level(walled_level_number);
  EXPECT_FALSE(run.can_inspect_safe());
  run.run_for(30s);
  EXPECT_FALSE(inspection.is_accessible);

  // The former level's wall does not end an inspection either.
  run.apply_level(1);
  EXPECT_FALSE(run.can_inspect_safe());
  run.wait_until("the inspection", [&] { return inspection.is_accessible; });
}

TEST(LevelLoadTest, CityWithADamagedNavmeshServesAndGetsItsPathsFromTheNextEdit) {
  LevelCity run(1, /*shard_count=*/1);
  auto [world, chunks] = build_numbered_world(1);
  proto::Asset& asset = *world.definition.mutable_levels(0)->mutable_navmesh();
  level::Navmesh navmesh = level::decode_navmesh(assets::assemble_asset(asset, chunks));
  navmesh.tiles.back().replace(0, 200, 200, '\1');
  asset = assets::split_asset(level::encode_navmesh(navmesh), chunks);
  run.apply_world(world, chunks);
  for (SimulatedHost* node : run.city.nodes) {
    node->kill();
    node->restart();
  }
  const auto call_action = [&](const std::string& script) {
    return run.run_action(0, make_action({}, "script { " + script + " }"));
  };
  EXPECT_EQ(call_action("name: 'check_level' arguments { integer: 1 }"), proto::RESULT_OK);
  EXPECT_NE(call_action("name: 'send_walker'"), proto::RESULT_OK);
  run.apply_level(1);
  EXPECT_EQ(call_action("name: 'send_walker'"), proto::RESULT_OK);
}

TEST(LevelLoadTest, LevelOutlastsTheReplacementOfEveryDisk) {
  LevelCity run(1, /*shard_count=*/1);
  run.apply_level(1);
  for (SimulatedCity::Replica& replica : run.city.replicas) {
    run.run_for(5s);
    replica.host->kill();
    replica.disk = std::make_unique<storage::MemoryFileSystem>();
    replica.host->restart();
    run.run_for(1s);
    run.wait_until("the new replica", [&] { return run.city.are_replicas_healthy({}); });
  }
  for (SimulatedCity::Replica& replica : run.city.replicas) replica.host->kill();
  for (SimulatedHost* node : run.city.nodes) node->kill();
  run.start_faults(0s);  // Their end restarts every process.
  run.is_level_checked = true;
  run.run_for(10s);
  EXPECT_GT(run.expect_no_violations(), 0U);
}

}  // namespace
}  // namespace nimbara
