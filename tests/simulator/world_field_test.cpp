// World fields through scripts, shards, gateways and the client library.
#include "operations/launcher/world_division.h"
#include "tests/simulator/fault_injector.h"
#include "tests/simulator/scripted_city.h"
#include "world/world.h"

namespace nimbara {
namespace {

constexpr const char* world_text = R"(
  bounds_m = [0, 0, 2000, 2000]
  spawn_points = [{ position_m = [1, 1] }]
  world_fields.level = { type = "integer", default = 7 }
  world_fields.weather = { type = "text", default = "clear" }
)";

constexpr const char* script_source = R"(
  nimbara.define_action("assign", function(_, level)
    nimbara.set_world_field("level", level)
    pcall(function()
      nimbara.set_world_field("level", -1)
      nimbara.set_world_field("weather", "hail")
      error("undone")
    end)
    assert(nimbara.get_world_field("level") == (level or 7))
  end)
  nimbara.define_action("expect", function(_, level)
    assert(nimbara.get_world_field("level") == level and nimbara.get_world_field("weather") == "clear")
  end)
  nimbara.define_action("start_increments", function(player)
    for key = 1, 5 do nimbara.set_timer(player, "increment", 0, {key = tostring(key)}) end
  end)
  nimbara.on_timer("increment", function()
    local level = nimbara.get_world_field("level")
    nimbara.set_world_field("level", level + 1)
    nimbara.list_online_players()
  end)
  nimbara.define_action("exceed_limit", function()
    nimbara.set_world_field("level", -2)
    nimbara.set_world_field("weather", ("x"):rep(2000))
  end)
)";

class WorldFieldRun {
 public:
  WorldFieldRun(std::uint64_t seed, std::size_t shard_count)
      : world_(make_world(shard_count)),
        city(seed, world_, list_characters(),
             {.node_count = 2 * shard_count, .are_nodes_pinned = true}) {}

  static proto::Action make_script_action(const std::string& name,
                                          std::optional<std::int64_t> level) {
    proto::Action action = make_action({}, "script { name: '" + name + "' }");
    if (level) action.mutable_script()->mutable_arguments()->set_integer(*level);
    return action;
  }

  [[nodiscard]] static std::int64_t get_level(const SimulatedCity::Player& player) {
    const proto::Value::Table& table = player.get_process().get_client().get_world_fields();
    EXPECT_EQ(table.fields().at(1).value().text(), "clear");
    return table.fields().at(0).value().integer();
  }

  const SimulatedCity::Player& find_player(ShardId shard) {
    return *std::ranges::find_if(city.players, [&](const SimulatedCity::Player& player) {
      return city.get_leader_state(shard).get_store().contains(player.character);
    });
  }
  void stop_shard(ShardId shard) {
    for (const SimulatedCity::Replica& replica : city.replicas) {
      if (replica.shard == shard) replica.host->kill();
    }
  }
  void restart_shard(ShardId shard) {
    for (const SimulatedCity::Replica& replica : city.replicas) {
      if (replica.shard == shard) replica.host->restart();
    }
  }
  void separate_shard(ShardId shard) {
    for (const SimulatedCity::Replica& first : city.replicas) {
      for (const SimulatedCity::Replica& second : city.replicas) {
        if ((first.shard == shard) != (second.shard == shard))
          city.cluster.get_network().block(*first.host, *second.host);
      }
    }
  }

  void expect_level_everywhere(std::int64_t level) {
    for (const SimulatedCity::Player& player : city.players) {
      EXPECT_EQ(get_level(player), level);
      EXPECT_EQ(city.run_action(player, make_script_action("expect", level)), proto::RESULT_OK);
    }
  }

 private:
  static proto::CreateWorld make_world(std::size_t shard_count) {
    WorldBuilder builder(2000);
    for (const int x_m : {200, 1800}) {
      for (const int y_m : {200, 1800}) builder.add_character(make_pose(x_m, y_m), 0);
    }
    proto::CreateWorld world = builder.get_world();
    world.mutable_definition()->set_content(
        world::parse_world({{"world.toml", world_text}, {"scripts/main.lua", script_source}})
            .content.SerializeAsString());
    define_districts(*world.mutable_definition(), shard_count);
    assign_first_shards(world);
    return world;
  }

  [[nodiscard]] std::vector<ObjectId> list_characters() const {
    std::vector<ObjectId> ids;
    for (const proto::Object& character : world_.objects()) ids.push_back(ObjectId{character.id()});
    return ids;
  }

  proto::CreateWorld world_;

 public:
  ScriptedCity city;
};

TEST(WorldFieldTest, OnlySavedAssignmentsReachEveryDistrict) {
  WorldFieldRun run(1, 4);
  run.expect_level_everywhere(7);
  const SimulatedCity::Player& player = run.city.players[3];
  run.city.send_action(player, WorldFieldRun::make_script_action("assign", 1));
  EXPECT_EQ(run.city.run_action(player, WorldFieldRun::make_script_action("expect", 1)),
            proto::RESULT_OK);
  EXPECT_EQ(WorldFieldRun::get_level(player), 1);
  EXPECT_EQ(run.city.run_action(player, WorldFieldRun::make_script_action("exceed_limit", {})),
            proto::RESULT_LIMIT_EXCEEDED);
  run.city.cluster.run_for(200ms);
  run.expect_level_everywhere(1);
  EXPECT_EQ(
      run.city.run_action(run.city.players[1], WorldFieldRun::make_script_action("assign", {})),
      proto::RESULT_OK);
  run.city.cluster.run_for(200ms);
  run.expect_level_everywhere(7);
}

TEST(WorldFieldTest, RerunReadsWhatAnotherHandlerHasAssigned) {
  WorldFieldRun run(1, 1);
  ASSERT_EQ(run.city.run_action(run.city.players[0],
                                WorldFieldRun::make_script_action("start_increments", {})),
            proto::RESULT_OK);
  run.city.cluster.run_for(2s);
  run.expect_level_everywhere(12);
}

// A shard that has yet to start after the upgrade may have such a version.
TEST(WorldFieldTest, ReservedVersionExceedsTheWorldTimesOfRelease050) {
  WorldFieldRun run(1, 1);
  ASSERT_EQ(
      run.city.run_action(run.city.players[0], WorldFieldRun::make_script_action("assign", 1)),
      proto::RESULT_OK);
  proto::WorldField former_assignment;
  former_assignment.set_name("level");
  former_assignment.set_version(std::chrono::years{4} / 1us);
  EXPECT_FALSE(run.city.get_authority().get_metadata().world_fields.is_newer(former_assignment));
}

// The restarted shard's world clock has stood still, and no other shard advances it.
TEST(WorldFieldTest, AssignmentOfARestartedShardWinsOverAnEarlierOne) {
  for (const std::size_t shard_count : {2, 4}) {
    WorldFieldRun run(1, shard_count);
    ScriptedCity& city = run.city;
    const SimulatedCity::Player& first = run.find_player(ShardId{0});
    const SimulatedCity::Player& second = run.find_player(ShardId{1});
    run.stop_shard(ShardId{1});
    city.cluster.run_for(5s);
    ASSERT_EQ(city.run_action(first, WorldFieldRun::make_script_action("assign", 1)),
              proto::RESULT_OK);
    run.separate_shard(ShardId{1});
    run.restart_shard(ShardId{1});
    const auto sequence = city.send_action(second, WorldFieldRun::make_script_action("assign", 2));
    city.cluster.run_for(3s);
    city.cluster.get_network().heal();
    ASSERT_EQ(city.wait_for_result(second, sequence), proto::RESULT_OK);
    city.cluster.run_for(5s);
    run.expect_level_everywhere(2);
  }
}

// No shard has heard of the previous assignment unless it is in both quorums.
TEST(WorldFieldTest, AssignmentsKeepTheirOrderWhileEachShardIsDownInTurn) {
  WorldFieldRun run(1, 4);
  ScriptedCity& city = run.city;
  std::vector<const SimulatedCity::Player*> players;
  for (const ShardId shard : city.list_shards()) players.push_back(&run.find_player(shard));
  for (std::uint32_t shard = 0; shard < 4; ++shard) {
    run.stop_shard(ShardId{shard});
    ASSERT_EQ(city.run_action(*players[(shard + 3) % 4],
                              WorldFieldRun::make_script_action("assign", shard)),
              proto::RESULT_OK);
    city.cluster.run_for(2s);
    EXPECT_EQ(city.run_action(*players[(shard + 1) % 4],
                              WorldFieldRun::make_script_action("expect", shard)),
              proto::RESULT_OK);
    run.restart_shard(ShardId{shard});
  }
  city.cluster.run_for(5s);
  run.expect_level_everywhere(3);
}

TEST(WorldFieldTest, LatestAssignmentSurvivesFaultsAndRestartOfAllServers) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    WorldFieldRun run(seed, seed == 1 ? 1 : 4);
    ScriptedCity& city = run.city;
    FaultInjector faults(city);
    std::int64_t level = 0;
    for (int round = 0; round < 4; ++round) {
      const SimulatedCity::Player& first = city.players[(seed + round) % 4];
      const SimulatedCity::Player& second = city.players[(seed + round + 1) % 4];
      faults.inject_fault();
      const auto first_sequence =
          city.send_action(first, WorldFieldRun::make_script_action("assign", 10 * round));
      const auto second_sequence =
          city.send_action(second, WorldFieldRun::make_script_action("assign", 10 * round + 1));
      city.cluster.run_for(3ms * round);
      faults.inject_fault();
      city.cluster.run_for(1s);
      faults.heal();
      ASSERT_EQ(city.wait_for_result(first, first_sequence), proto::RESULT_OK);
      ASSERT_EQ(city.wait_for_result(second, second_sequence), proto::RESULT_OK);
      city.cluster.run_for(5s);
      level = WorldFieldRun::get_level(first);
      EXPECT_EQ(level / 10, round);
      run.expect_level_everywhere(level);
    }
    std::vector<SimulatedHost*> hosts = city.nodes;
    hosts.insert(hosts.end(), city.gateways.begin(), city.gateways.end());
    for (const SimulatedCity::Replica& replica : city.replicas) hosts.push_back(replica.host);
    for (SimulatedHost* host : hosts) host->kill();
    for (SimulatedHost* host : hosts) host->restart();
    city.cluster.run_for(10s);
    run.expect_level_everywhere(level);
    EXPECT_THAT(city.list_log_violations(), testing::IsEmpty());
  }
}

}  // namespace
}  // namespace nimbara
