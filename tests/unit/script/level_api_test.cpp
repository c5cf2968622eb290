#include "game/space/obstacle_map.h"
#include "game/space/route.h"
#include "level/demo_level.h"
#include "level/importer.h"
#include "level/path_finder.h"
#include "tests/unit/script/runtime_fixture.h"

namespace nimbara::script {
namespace {

// The city has the demo level, and the instance "cellar" has a building.
class LevelApiTest : public RuntimeFixture {
 protected:
  LevelApiTest() {
    proto::Building& building = *definition_.add_buildings();
    building.set_instance(7);
    *building.mutable_footprint() =
        to_proto(Rectangle{to_quanta(10), 0, to_quanta(20), to_quanta(20)});
    building.set_height(to_quanta(4));
    const auto triangles =
        level::import_level({level::generate_demo_level()}).geometry.collision_triangles;
    const auto mesh = std::make_shared<level::CollisionMesh>(triangles);
    const auto finder =
        std::make_shared<level::PathFinder>(level::bake_navmesh(triangles, 1), mesh);
    terrain_ = game::Terrain(definition_, {{InstanceId{}, {mesh, finder}}});
    obstacles_ = &obstacle_map_;
  }

  void expect_success(const std::string& body) { EXPECT_EQ(describe_run(body), "RESULT_OK"); }
  proto::Route get_route() {
    return game::get_server_state(*store_.get(game::pedestrian).data).route();
  }
  // Follows the pedestrian's route to its end, and counts the steps that cross an obstacle.
  int count_obstructed_steps() {
    Object npc = store_.get(game::pedestrian);
    proto::Route route = get_route();
    int step_count = 0;
    while (true) {
      const game::Leg leg = game::plan_leg(terrain_, definition_.tick_hz(), npc, route);
      if (leg.step_count == 0) return step_count;
      if (!terrain_.is_path_clear(npc.pose, leg.velocity)) ++step_count;
      npc.pose.position = npc.pose.position + leg.velocity;
      npc.pose.velocity = leg.velocity;
    }
  }

  game::Terrain terrain_{definition_};
  game::ObstacleGrid doors_;
  game::ObstacleMap obstacle_map_{terrain_, doors_, store_};
};

TEST_F(LevelApiTest, RayHitsTheLevelABuildingOrTheGroundPlane) {
  expect_success(R"(
    local hit = nimbara.raycast({ x = 128, y = 128, z = 9 }, { x = 128, y = 128, z = 1 })
    assert(hit.position.z == 5.5 and hit.distance == 3.5 and hit.normal.z == 1)
    assert(nimbara.raycast({ x = 1, y = 128, z = 1 }, { x = 255, y = 128, z = 1 }) == nil)
    hit = nimbara.raycast({ x = 30, y = 5, z = 1, instance = "cellar" }, { x = 0, y = 5, z = 1 })
    assert(hit.position.x == 20 and hit.position.instance == 7 and hit.normal.x == 1)
    hit = nimbara.raycast({ x = 30, y = 5, z = 1, instance = "cellar" }, { x = 40, y = 5, z = -1 })
    assert(hit.position.x == 35 and hit.position.z == 0))");
  EXPECT_THAT(describe_run("nimbara.raycast(alice, { x = 2101, y = 100 })"),
              HasSubstr("the ray is 2001 m long; the limit is 2000 m"));
  EXPECT_THAT(describe_run("nimbara.raycast(alice, { x = 1, y = 1, instance = 7 })"),
              HasSubstr("in the instances 0 and 7"));
}

TEST_F(LevelApiTest, GroundHeightIsThatOfTheFloorBelow) {
  expect_success(R"(
    for z, expected in pairs({ [0] = 0, [2] = 0, [3] = 3.5, [6] = 3.5, [8] = 7, [500] = 10.5 }) do
      assert(nimbara.get_ground_height({ x = 190, y = 50, z = z }) == expected, z)
    end
    assert(nimbara.get_ground_height({ x = 60, y = 196, z = 100 }) == 12)
    assert(nimbara.get_ground_height({ x = 900, y = 900, z = 100 }) == 0)
    assert(nimbara.get_ground_height({ x = 15, y = 5, z = 9, instance = "cellar" }) == 4))");
}

TEST_F(LevelApiTest, FindPathReturnsWaypointsOrTheCause) {
  expect_success(R"(
    local roof = { x = 190, y = 50, z = 10.5 }
    local path = nimbara.find_path(alice, roof)
    assert(nimbara.get_distance(path[1], alice) < 0.01 and nimbara.get_distance(path[#path], roof) < 0.01)
    local function get_cause(...) return select(2, nimbara.find_path(...)) end
    assert(get_cause(alice, roof, { max_node_count = 3 }) == "search_limit_exceeded")
    assert(get_cause(alice, { x = 20, y = 20 }) == "unreachable")
    assert(get_cause(alice, { x = 5, y = 5, z = 9 }) == "destination_not_walkable")
    assert(get_cause({ x = 900, y = 5 }, alice) == "start_not_walkable")
    assert(get_cause({ x = 1, y = 1, instance = 7 }, { x = 2, y = 2 }) == "no_navmesh"))");
  EXPECT_THAT(describe_run("for _ = 1, 1000 do nimbara.find_path(alice, { x = 20, y = 20 }) end"),
              HasSubstr("instructions"));
}

TEST_F(LevelApiTest, SetDestinationSavesThePathOrKeepsTheRoute) {
  expect_success(
      "assert(nimbara.set_destination(nimbara.get_object(9), 2, { x = 128, y = 128, z = 5.5 }))");
  const proto::Route route = get_route();
  EXPECT_TRUE(route.is_navmesh_path());
  EXPECT_EQ(route.speed_mm_per_s(), 2'000U);
  ASSERT_GT(route.waypoints_size(), 2);
  EXPECT_EQ(route.waypoints().rbegin()->z(), to_quanta(5.5));
  expect_success(R"(
    local is_found, cause = nimbara.set_destination(nimbara.get_object(9), 2, { x = 20, y = 20 })
    assert(is_found == false and cause == "unreachable"))");
  EXPECT_EQ(get_route().SerializeAsString(), route.SerializeAsString());
  EXPECT_EQ(describe_run("nimbara.set_destination(bob, 2, alice)"), "RESULT_WRONG_KIND");
}

TEST_F(LevelApiTest, WallObstructsAPathAfterATeleport) {
  expect_success(R"(
    local npc = nimbara.get_object(9)
    assert(nimbara.set_destination(npc, 2, { x = 100, y = 128 }))
    nimbara.teleport(npc, { x = 20, y = 20 }) -- Inside a closed house.
  )");
  EXPECT_EQ(count_obstructed_steps(), 0);
}

TEST_F(LevelApiTest, BuildingObstructsAPathAfterAChangeOfInstance) {
  expect_success(R"(
    local npc = nimbara.get_object(9)
    nimbara.teleport(npc, { x = 5, y = 5 })
    assert(nimbara.set_destination(npc, 2, { x = 30, y = 5 }))
    nimbara.teleport(npc, npc))");
  EXPECT_TRUE(get_route().is_navmesh_path());
  expect_success("nimbara.teleport(nimbara.get_object(9), { x = 5, y = 5, instance = 7 })");
  EXPECT_EQ(count_obstructed_steps(), 0);
}

TEST_F(LevelApiTest, CouplingToAParentMakesAPathAPlainRoute) {
  expect_success(R"(
    local npc = nimbara.get_object(9)
    assert(nimbara.set_destination(npc, 2, { x = 100, y = 128 }))
    nimbara.couple(npc, alice))");
  EXPECT_FALSE(get_route().is_navmesh_path());
  EXPECT_FALSE(get_route().waypoints().empty());
}

TEST_F(LevelApiTest, WallOfTheLevelObstructsAPlainRoute) {
  const Pose pose{.position = {to_quanta(10), to_quanta(20), 0}};
  EXPECT_TRUE(terrain_.is_path_clear(pose, {to_quanta(5), 0, 0}));
  EXPECT_FALSE(terrain_.is_path_clear(pose, {to_quanta(7), 0, 0}));
}

}  // namespace
}  // namespace nimbara::script
