// Busy interiors, and instances that scripts create and delete, through shards and faults.
#include "game/transaction/objects.h"
#include "operations/launcher/world_division.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/instance_ids.h"
#include "tests/simulator/scripted_city.h"
#include "tests/support/all_objects.h"
#include "world/world.h"

namespace nimbara {
namespace {

constexpr const char* instance_world_text = R"(
  bounds_m = [0, 0, 2000, 2000]
  spawn_points = [{ position_m = [1, 1] }]
  buildings = [{ instance = "flat", area_m = [105, 90, 106, 110] }]
  instances.flat = { id = 3, is_template = true, exit = { position_m = [1700, 300] } }
  zones.hall = { instance = "flat", area_m = [90, 90, 110, 110] }
  types.character.fields.hall_entry_count = { type = "integer" }
  types.character.fields.has_waiting_eviction = { type = "boolean" }
  types.coin = { kind = "item" }
)";

constexpr const char* instance_script_source = R"(
  local function locate(instance, x) return {x = x or 100, y = 100, instance = instance} end
  local function define_action(name, handler)
    nimbara.define_action(name, function(actor, arguments) handler(actor, table.unpack(arguments)) end)
  end
  define_action("create", function(_, count)
    for _ = 1, count do assert(nimbara.get_instance_name(nimbara.create_instance("flat")) == "flat") end
  end)
  define_action("create_and_refuse", function()
    nimbara.create_instance("flat")
    nimbara.refuse()
  end)
  define_action("delete", function(_, instance)
    if not nimbara.delete_instance(instance) then nimbara.refuse() end
    assert(not nimbara.has_instance(instance))
  end)
  define_action("move", function(_, instance, id, x) nimbara.teleport(nimbara.get_object(id), locate(instance, x)) end)
  define_action("furnish", function(_, instance)
    local function create(kind, name) return nimbara.create_object(kind, {position = locate(instance), name = name}) end
    for _, name in ipairs{"chair", "rescued", "failing", "refusing"} do create("prop", name) end
    nimbara.couple(create("prop", "lamp"), create("prop", "table"))
    create("npc_pedestrian", "butler")
    nimbara.couple(create("prop", "trailer"), create("vehicle", "car"))
    nimbara.mint_item(create("container", "chest"), "coin")
    nimbara.mint_money(create("shop", "till"), 5)
    nimbara.claim_key(create("prop", "trophy"), "trophy")
  end)
  define_action("create_portal", function(actor, instance)
    nimbara.create_object("prop", {position = actor, name = "portal"}).destination = locate(instance)
  end)
  define_action("delete_registry", function() nimbara.delete_object(nimbara.find_by_key("nimbara:instances")) end)
  define_action("expect_entries", function(actor, count) assert(actor.fields.hall_entry_count == count, actor.fields.hall_entry_count .. " entries") end)
  define_action("delay_eviction", function(actor) actor.fields.has_waiting_eviction = true end)
  nimbara.on_zone_enter("hall", function(player) player.fields.hall_entry_count = player.fields.hall_entry_count + 1 end)
  nimbara.on_eviction("flat", function(object)
    if object.name == "rescued" then nimbara.teleport(object, {x = 7, y = 7}) end
    if object.name == "failing" then error("expected by the test") end
    if object.name == "refusing" then nimbara.refuse() end
    if object.type == "character" and object.fields.has_waiting_eviction then nimbara.find_by_key("absent") end
  end)
)";

constexpr std::int64_t first_copy = std::int64_t{3} * max_copy_count;

// One player in each quadrant.
class InstanceRun {
 public:
  InstanceRun(std::uint64_t seed, std::size_t shard_count)
      : world_(make_world(shard_count)),
        city(seed, world_, list_characters(),
             {.node_count = 2 * shard_count, .are_nodes_pinned = true}) {}

  std::uint64_t send_action(std::size_t player, const std::string& name,
                            const std::vector<std::int64_t>& arguments) {
    proto::Action action = make_action({}, "script { name: '" + name + "' }");
    proto::Value::List& list = *action.mutable_script()->mutable_arguments()->mutable_list();
    for (const std::int64_t argument : arguments) list.add_elements()->set_integer(argument);
    return city.send_action(city.players[player], action);
  }
  proto::ResultCode run_action(std::size_t player, const std::string& name,
                               const std::vector<std::int64_t>& arguments = {}) {
    return city.wait_for_result(city.players[player], send_action(player, name, arguments));
  }
  [[nodiscard]] std::int64_t get_id(std::size_t player) const {
    return static_cast<std::int64_t>(to_number(city.players[player].character));
  }
  [[nodiscard]] const Client& get_client(std::size_t player) const {
    return city.players[player].get_process().get_client();
  }
  [[nodiscard]] Pose get_pose(std::size_t player) const {
    return get_client(player).get_private_state().pose;
  }
  void wait_for_exit(std::size_t player) {
    city.wait_until(
        "the eviction of the player",
        [&] {
          return get_pose(player).instance == InstanceId{} &&
                 get_pose(player).position == exit.position;
        },
        30s);
  }
  std::map<std::string, Object> collect_named_roots() {
    std::map<std::string, Object> roots;
    for (const ShardId shard : city.list_shards()) {
      for (const Object& object : collect_all_objects(city.get_leader_state(shard).get_store())) {
        if (object.id == ObjectId{}) continue;
        const std::string name = game::get_public_state(*object.data).name();
        if (!name.empty()) roots[name] = object;
      }
    }
    return roots;
  }

  static inline const Pose exit = make_pose(1700, 300);

 private:
  static proto::CreateWorld make_world(std::size_t shard_count) {
    WorldBuilder builder(2000);
    for (const int x_m : {200, 1800}) {
      for (const int y_m : {200, 1800}) builder.add_character(make_pose(x_m, y_m), 0);
    }
    builder.add_instance_template(InstanceId{3}, exit);
    proto::CreateWorld world = builder.get_world();
    const world::World files = world::parse_world(
        {{"world.toml", instance_world_text}, {"scripts/main.lua", instance_script_source}});
    world.mutable_definition()->set_content(files.content.SerializeAsString());
    *world.mutable_definition()->mutable_buildings() = files.definition.buildings();
    define_districts(*world.mutable_definition(), shard_count);
    assign_first_shards(world);
    return world;
  }

  [[nodiscard]] std::vector<ObjectId> list_characters() const {
    std::vector<ObjectId> ids;
    for (const proto::Object& object : world_.objects()) {
      if (object.has_pose()) ids.push_back(ObjectId{object.id()});
    }
    return ids;
  }

  proto::CreateWorld world_;

 public:
  ScriptedCity city;
};

// The parameter is the shard count.
class InstanceTest : public testing::TestWithParam<std::size_t> {};

TEST_P(InstanceTest, ConcurrentCreationsGetConsecutiveIdsThatAreNeverReused) {
  InstanceRun run(1, GetParam());
  EXPECT_EQ(run.run_action(0, "create_and_refuse"), proto::RESULT_REFUSED);
  EXPECT_EQ(run.run_action(0, "move", {first_copy, run.get_id(0)}), proto::RESULT_OUT_OF_RANGE);
  std::vector<std::pair<std::size_t, std::uint64_t>> sequences(12);
  for (std::size_t index = 0; index < sequences.size(); ++index)
    sequences[index] = {index % 4, run.send_action(index % 4, "create", {2})};
  for (const auto& [player, sequence] : sequences)
    EXPECT_EQ(run.city.wait_for_result(run.city.players[player], sequence), proto::RESULT_OK);
  for (std::int64_t offset = 0; offset < 24; ++offset)
    EXPECT_EQ(run.run_action(offset % 4, "delete", {first_copy + offset}), proto::RESULT_OK);
  EXPECT_EQ(run.run_action(1, "delete", {first_copy + 24}), proto::RESULT_REFUSED);
  EXPECT_EQ(run.run_action(2, "create", {1}), proto::RESULT_OK);
  EXPECT_EQ(run.run_action(3, "delete", {first_copy}), proto::RESULT_REFUSED);
  EXPECT_EQ(run.run_action(3, "move", {first_copy + 24, run.get_id(3)}), proto::RESULT_OK);
  EXPECT_EQ(run.run_action(0, "delete", {3}), proto::RESULT_SCRIPT_ERROR);
  EXPECT_EQ(run.run_action(0, "delete_registry"), proto::RESULT_NOT_PERMITTED);
  run.city.expect_no_violations();
}

TEST_P(InstanceTest, CopyHasTheWallsAndZonesOfItsTemplateAndItsOwnOccupants) {
  InstanceRun run(2, GetParam());
  ASSERT_EQ(run.run_action(0, "create", {2}), proto::RESULT_OK);
  for (const std::size_t player : {0, 1, 2}) {
    const std::int64_t instance = first_copy + (player == 2 ? 1 : 0);
    ASSERT_EQ(run.run_action(player, "move", {instance, run.get_id(player)}), proto::RESULT_OK);
  }
  for (int step = 0; step < 40; ++step) {
    run.city.run_command(run.city.players[0], [](SimulatedPlayer& player) {
      player.send_move({5'000, 0, 0});
    });
    run.city.cluster.run_for(50ms);
  }
  EXPECT_NEAR(to_meters(run.get_pose(0).position.x), 105, 0.01);
  EXPECT_EQ(run.run_action(2, "expect_entries", {1}), proto::RESULT_OK);
  const auto is_seen_by_first = [&](std::size_t player) {
    return std::ranges::count(run.get_client(0).get_view(), run.city.players[player].character,
                              &ViewObject::id) > 0;
  };
  EXPECT_TRUE(is_seen_by_first(1));
  EXPECT_FALSE(is_seen_by_first(2));
  run.city.expect_no_violations();
}

TEST_P(InstanceTest, DeletionMovesPlayersAndGoodsToTheExitAndDeletesTheRest) {
  InstanceRun run(3, GetParam());
  ASSERT_EQ(run.run_action(0, "create", {2}), proto::RESULT_OK);
  ASSERT_EQ(run.run_action(0, "furnish", {first_copy}), proto::RESULT_OK);
  ASSERT_EQ(run.run_action(3, "create_portal", {first_copy}), proto::RESULT_OK);
  const proto::Action entry = make_action(run.collect_named_roots().at("portal").id, "enter {}");
  ASSERT_EQ(run.run_action(2, "move", {0, static_cast<std::int64_t>(entry.target())}),
            proto::RESULT_OK);
  for (const std::size_t player : {0, 3})
    ASSERT_EQ(run.run_action(player, "move", {0, run.get_id(player)}), proto::RESULT_OK);
  ASSERT_EQ(run.city.run_action(run.city.players[0], entry), proto::RESULT_OK);
  ASSERT_EQ(run.run_action(1, "move", {first_copy + 1, run.get_id(1)}), proto::RESULT_OK);

  ASSERT_EQ(run.run_action(2, "delete", {first_copy}), proto::RESULT_OK);
  run.wait_for_exit(0);
  run.city.cluster.run_for(1s);

  std::map<std::string, double> positions_m;
  for (const auto& [name, root] : run.collect_named_roots()) {
    EXPECT_EQ(root.pose.instance, InstanceId{}) << name;
    positions_m[name] = to_meters(root.pose.position.x);
  }
  const std::map<std::string, double> expected_positions_m{
      {"car", 1700},  {"chest", 1700}, {"failing", 1700}, {"portal", 100}, {"refusing", 1700},
      {"rescued", 7}, {"till", 1700},  {"trailer", 1700}, {"trophy", 1700}};
  EXPECT_EQ(positions_m, expected_positions_m);
  EXPECT_EQ(to_number(run.get_pose(1).instance), first_copy + 1);
  EXPECT_EQ(run.city.run_action(run.city.players[3], entry), proto::RESULT_OUT_OF_RANGE);
  EXPECT_EQ(run.run_action(3, "move", {first_copy, run.get_id(3)}), proto::RESULT_OUT_OF_RANGE);
  EXPECT_EQ(run.run_action(3, "furnish", {first_copy}), proto::RESULT_OUT_OF_RANGE);
  run.city.expect_no_violations();
}

TEST_P(InstanceTest, OfflineCharacterLogsInAtTheExitAfterARestartOfAllServers) {
  InstanceRun run(4, GetParam());
  ScriptedCity& city = run.city;
  ASSERT_EQ(run.run_action(0, "create", {1}), proto::RESULT_OK);
  ASSERT_EQ(run.run_action(0, "move", {first_copy, run.get_id(0)}), proto::RESULT_OK);
  city.run_command(city.players[0], [](SimulatedPlayer& player) { player.log_out(); });
  city.cluster.run_for(10s);
  ASSERT_EQ(city.find_owner(city.players[0].character), nullptr);
  ASSERT_EQ(run.run_action(3, "delete", {first_copy}), proto::RESULT_OK);

  std::vector<SimulatedHost*> hosts = city.nodes;
  for (const SimulatedCity::Replica& replica : city.replicas) hosts.push_back(replica.host);
  for (SimulatedHost* host : hosts) host->kill();
  for (SimulatedHost* host : hosts) host->restart();
  city.cluster.run_for(5s);
  city.run_command(city.players[0], [](SimulatedPlayer& player) { player.log_in(); });
  city.wait_until("the login", [&] { return run.get_client(0).is_logged_in(); });

  EXPECT_EQ(run.get_pose(0).instance, InstanceId{});
  run.wait_for_exit(0);
  EXPECT_EQ(run.run_action(0, "expect_entries", {1}), proto::RESULT_OK);
  city.expect_no_violations();
}

// The handler's query of a key takes a round trip to the log.
TEST_P(InstanceTest, LoginFollowsAnEvictionWhoseHandlerWaits) {
  InstanceRun run(6, GetParam());
  ScriptedCity& city = run.city;
  ASSERT_EQ(run.run_action(0, "create", {1}), proto::RESULT_OK);
  ASSERT_EQ(run.run_action(0, "delay_eviction"), proto::RESULT_OK);
  ASSERT_EQ(run.run_action(0, "move", {first_copy, run.get_id(0)}), proto::RESULT_OK);
  city.run_command(city.players[0], [](SimulatedPlayer& player) { player.log_out(); });
  city.cluster.run_for(10s);
  ASSERT_EQ(city.find_owner(city.players[0].character), nullptr);
  ASSERT_EQ(run.run_action(3, "delete", {first_copy}), proto::RESULT_OK);
  city.cluster.run_for(2s);

  city.run_command(city.players[0], [](SimulatedPlayer& player) { player.log_in(); });
  city.wait_until("the login", [&] { return run.get_client(0).is_logged_in(); });

  EXPECT_EQ(run.get_pose(0).instance, InstanceId{});
  run.wait_for_exit(0);
  EXPECT_EQ(run.run_action(0, "expect_entries", {1}), proto::RESULT_OK);
  city.expect_no_violations();
}

// The destination is in another district, so the group is in transit or lent for a part of the
// sweep.
TEST_P(InstanceTest, EntryThatRacesWithTheDeletionIsRefusedOrEvicted) {
  std::map<proto::ResultCode, int> result_counts;
  for (const int delay_ms : {-60, -20, 0, 20, 60, 400}) {
    SCOPED_TRACE(delay_ms);
    InstanceRun run(100 + delay_ms, GetParam());
    ASSERT_EQ(run.run_action(2, "create", {1}), proto::RESULT_OK);
    run.city.cluster.run_for(300ms);
    const auto send_entry = [&] { return run.send_action(1, "move", {first_copy, run.get_id(3)}); };
    std::uint64_t sequence = delay_ms < 0 ? send_entry() : 0;
    if (delay_ms < 0) run.city.cluster.run_for(-1ms * delay_ms);
    const std::uint64_t deletion_sequence = run.send_action(2, "delete", {first_copy});
    if (delay_ms >= 0) {
      run.city.cluster.run_for(1ms * delay_ms);
      sequence = send_entry();
    }
    const proto::ResultCode result = run.city.wait_for_result(run.city.players[1], sequence);
    ASSERT_EQ(run.city.wait_for_result(run.city.players[2], deletion_sequence), proto::RESULT_OK);
    ++result_counts[result];
    if (result == proto::RESULT_OK) run.wait_for_exit(3);
    run.city.expect_no_violations();
    EXPECT_EQ(run.get_pose(3).instance, InstanceId{});
  }
  EXPECT_THAT(result_counts, testing::ElementsAre(testing::Key(proto::RESULT_OK),
                                                  testing::Key(proto::RESULT_OUT_OF_RANGE)));
}

INSTANTIATE_TEST_SUITE_P(Simulator, InstanceTest, testing::Values(1, 4),
                         testing::PrintToStringParamName());

TEST(InstanceOutageTest, OccupantsOfAStoppedDistrictAreEvictedWhenItReturns) {
  InstanceRun run(5, 4);
  ScriptedCity& city = run.city;
  ASSERT_EQ(run.run_action(0, "create", {1}), proto::RESULT_OK);
  ASSERT_EQ(run.run_action(2, "move", {first_copy, run.get_id(2), 1500}), proto::RESULT_OK);
  const ShardId shard{2};
  ASSERT_TRUE(city.get_leader_state(shard).get_store().contains(city.players[2].character));
  for (const SimulatedCity::Replica& replica : city.replicas) {
    if (replica.shard == shard) replica.host->kill();
  }
  ASSERT_EQ(run.run_action(0, "delete", {first_copy}), proto::RESULT_OK);
  city.cluster.run_for(3s);
  for (const SimulatedCity::Replica& replica : city.replicas) {
    if (replica.shard == shard) replica.host->restart();
  }
  run.wait_for_exit(2);
  city.expect_no_violations();
}

// Together they cost 120 ms in each step of 50 ms. The containers keep the first cuts spatial.
TEST(InteriorLoadTest, BusyInteriorsAtEqualCoordinatesRunAtTheFullClockRate) {
  constexpr std::uint32_t interior_count = 40;
  WorldBuilder builder = make_uniform_world();
  std::vector<ObjectId> characters;
  for (std::uint32_t instance = 1; instance <= interior_count; ++instance) {
    characters.push_back(
        builder.add_character({InstanceId{instance}, make_pose(40, 40).position}, /*balance=*/0));
  }
  ScriptedCity city(1, builder.get_world(), characters, /*node_count=*/6);
  for (const SimulatedCity::Player& player : city.players)
    city.send_action(player, make_action(player.character, "set_script_cost { cost_us: 3000 }"));
  const auto expect_full_clock_rate = [&] {
    city.cluster.run_for(15s);
    for (const SimulatedCity::Player& player : city.players)
      EXPECT_EQ(player.get_process().get_client().get_clock_rate(), 1);
    EXPECT_LE(city.get_authority().get_metadata().map.partitions_size(), 12);
  };
  expect_full_clock_rate();
  SimulatedHost& owner = *city.find_owner(characters.front());
  owner.kill();
  owner.restart();
  expect_full_clock_rate();
  city.expect_no_violations();
}

}  // namespace
}  // namespace nimbara
