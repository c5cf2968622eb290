#include <recastnavigation/RecastAlloc.h>

#include <atomic>
#include <numbers>
#include <random>

#include "level/path_finder.h"
#include "tests/support/error_matchers.h"
#include "tests/unit/level/gltf_builder.h"

namespace nimbara::level {
namespace {

class NavigationTest : public testing::Test {
 protected:
  void add_quad(Vector3 first, Vector3 second, Vector3 third, Vector3 fourth) {
    triangles.push_back({first, second, third});
    triangles.push_back({first, third, fourth});
  }

  void add_floor(double west, double south, double east, double north, double height,
                 double eastward_rise = 0) {
    add_quad(make_position(west, south, height), make_position(east, south, height + eastward_rise),
             make_position(east, north, height + eastward_rise),
             make_position(west, north, height));
  }

  void add_wall(double x, double south, double north) {
    add_quad(make_position(x, south, 0), make_position(x, north, 0), make_position(x, north, 3),
             make_position(x, south, 3));
  }

  PathFinder make_finder() {
    return {bake_navmesh(triangles, 1), std::make_shared<CollisionMesh>(triangles)};
  }

  PathResult find_path(Vector3 start, Vector3 destination) {
    return make_finder().find_path(start, destination);
  }

  void expect_bake_error(const std::string& expected_text) {
    EXPECT_THAT([&] { return bake_navmesh(triangles, 2); }, throws_error_containing(expected_text));
    triangles.clear();
  }

  std::vector<Triangle> triangles;
};

// Returns the y coordinate, in metres, of each point at which `path` crosses `x`.
std::vector<double> list_crossings(const PathResult& path, double x) {
  std::vector<double> crossings;
  for (std::size_t index = 1; index < path.corners.size(); ++index) {
    const Vector3 from = path.corners[index - 1];
    const Vector3 to = path.corners[index];
    if ((from.x < to_quanta(x)) == (to.x < to_quanta(x))) continue;
    const double fraction = static_cast<double>(to_quanta(x) - from.x) / (to.x - from.x);
    crossings.push_back(to_meters(std::lerp(from.y, to.y, fraction)));
  }
  return crossings;
}

TEST_F(NavigationTest, PathCrossesTilesAndPassesEachWallThroughItsDoor) {
  std::mt19937 random(1);
  std::uniform_real_distribution<double> offset(0, 1);
  add_floor(0, 0, 140, 20, 0);
  std::map<double, double> doors;
  for (int index = 1; index < 34; ++index) {
    const double x = 4 * index + offset(random);
    const double y = doors[x] = 2 + 16 * offset(random);
    add_wall(x, 0, y - 0.5);
    add_wall(x, y + 0.5, 20);
  }
  const PathResult path = find_path(make_position(1, 10, 0), make_position(139, 10, 0));
  ASSERT_EQ(path.status, PathStatus::found);
  for (const auto& [x, y] : doors) {
    EXPECT_THAT(list_crossings(path, x), testing::ElementsAre(testing::DoubleNear(y, 0.5))) << x;
  }
}

TEST_F(NavigationTest, NoPathCrossesARandomWall) {
  std::mt19937 random(1);
  const auto draw_position = [&](double min, double max) {
    std::uniform_real_distribution<double> coordinate(min, max);
    return Vector3{to_quanta(coordinate(random)), to_quanta(coordinate(random)), 0};
  };
  add_floor(0, 0, 120, 120, 0);
  std::vector<std::pair<Vector3, Vector3>> walls(400);
  for (auto& [start, end] : walls) {
    start = draw_position(5, 115);
    end = start + draw_position(-4, 4);
    add_quad(start, end, end + make_position(0, 0, 3), start + make_position(0, 0, 3));
  }
  const auto is_left_turn = [](Vector3 first, Vector3 second, Vector3 third) {
    return std::int64_t{second.x - first.x} * (third.y - first.y) >
           std::int64_t{second.y - first.y} * (third.x - first.x);
  };
  PathFinder finder = make_finder();
  int path_count = 0;
  int crossing_count = 0;
  for (int query_index = 0; query_index < 500; ++query_index) {
    const Vector3 origin = draw_position(1, 119);
    const std::vector<Vector3> corners = finder.find_path(origin, draw_position(1, 119)).corners;
    path_count += !corners.empty();
    for (std::size_t index = 1; index < corners.size(); ++index) {
      const Vector3 from = corners[index - 1];
      const Vector3 to = corners[index];
      for (const auto& [start, end] : walls) {
        crossing_count += is_left_turn(from, to, start) != is_left_turn(from, to, end) &&
                          is_left_turn(start, end, from) != is_left_turn(start, end, to);
      }
    }
  }
  EXPECT_GE(path_count, 490);  // Walls enclose a few positions.
  EXPECT_EQ(crossing_count, 0);
}

TEST_F(NavigationTest, PathFromUnderABridgeToItsDeckUsesTheRamp) {
  add_floor(0, 0, 50, 20, 0);
  add_floor(10, 8, 20, 12, 0, 5);
  add_floor(20, 8, 40, 12, 5);
  const PathResult path = find_path(make_position(30, 10, 0), make_position(30, 10, 5));
  ASSERT_EQ(list_crossings(path, 12).size(), 2U);
  EXPECT_NEAR(to_meters(path.corners.back().z), 5, 0.25);
  EXPECT_EQ(find_path(make_position(30, 2, 0), make_position(30, 18, 0)).corners.size(), 2U);
}

TEST_F(NavigationTest, RampIsWalkableUpTo45Degrees) {
  for (const double rise : {10, 12}) {
    triangles.clear();
    add_floor(0, 0, 5, 5, 0);
    add_floor(5, 0, 15, 5, 0, rise);
    add_floor(15, 0, 20, 5, rise);
    EXPECT_EQ(find_path(make_position(2, 2, 0), make_position(18, 2, rise)).status,
              rise == 10 ? PathStatus::found : PathStatus::unreachable);
  }
}

TEST_F(NavigationTest, StepHeightAndHeadroomLimitAPath) {
  for (const auto& [step_height, ceiling_height, expected_status] :
       {std::tuple{0.3, 2.4, PathStatus::found},
        {0.6, 5, PathStatus::unreachable},
        {0, 1.5, PathStatus::unreachable}}) {
    triangles.clear();
    add_floor(0, 0, 5, 5, 0);
    add_floor(5, 0, 10, 5, step_height);
    add_floor(4, 0, 6, 5, ceiling_height);
    EXPECT_EQ(find_path(make_position(2, 2, 0), make_position(8, 2, step_height)).status,
              expected_status);
  }
}

TEST_F(NavigationTest, PathClimbsEveryTurnOfSpiralStairs) {
  constexpr int turn_count = 5;
  constexpr int steps_per_turn = 20;
  for (const double outer_radius : {2.5, 3.0, 5.0, 9.0}) {
    triangles.clear();
    const auto get_position = [](double radius, double angle_in_steps, int step_index) {
      const double angle = angle_in_steps * 2 * std::numbers::pi / steps_per_turn;
      return make_position(radius * std::cos(angle), radius * std::sin(angle), 0.18 * step_index);
    };
    const int last_index = turn_count * steps_per_turn;
    for (int index = 0; index <= last_index; ++index) {
      add_quad(get_position(1, index, index), get_position(outer_radius, index, index),
               get_position(outer_radius, index + 1, index), get_position(1, index + 1, index));
    }
    const PathResult path =
        find_path(get_position(2, 0.5, 0), get_position(2, last_index, last_index));
    EXPECT_EQ(list_crossings(path, 0).size(), 2U * turn_count) << outer_radius;
  }
}

// Recast's own buffer has room for 263 walkable runs in one row of a tile.
TEST_F(NavigationTest, EveryRoomOfATowerIsWalkable) {
  constexpr int floor_count = 40;
  constexpr int room_count = 15;
  for (int floor = 0; floor < floor_count; ++floor) {
    for (int room = 0; room < room_count; ++room)
      add_floor(4 * room, 0, 4 * room + 3, 9, 3 * floor);
  }
  // Each block is followed by a margin of zeros, which an overflow changes.
  static constexpr std::size_t margin_byte_count = 8'192;
  static std::atomic<int> overflow_count;
  overflow_count = 0;
  rcAllocSetCustom(
      [](std::size_t byte_count, rcAllocHint) -> void* {
        auto* block =
            static_cast<std::size_t*>(std::calloc(16 + byte_count + margin_byte_count, 1));
        *block = byte_count;
        return block + 2;
      },
      [](void* contents) {
        auto* block = static_cast<std::size_t*>(contents) - 2;
        const std::string_view margin(static_cast<char*>(contents) + *block, margin_byte_count);
        overflow_count += margin.find_first_not_of('\0') != std::string_view::npos;
        std::free(block);
      });
  PathFinder finder = make_finder();
  rcAllocSetCustom(nullptr, nullptr);
  EXPECT_EQ(overflow_count, 0);
  for (int floor = 0; floor < floor_count; ++floor) {
    for (int room = 0; room < room_count; ++room) {
      const double x = 4 * room + 1.5;
      ASSERT_EQ(
          finder.find_path(make_position(x, 1, 3 * floor), make_position(x, 8, 3 * floor)).status,
          PathStatus::found)
          << "floor " << floor << ", room " << room;
    }
  }
}

// Any damage is either refused, or harmless to the queries.
TEST_F(NavigationTest, DamagedTileIsRefusedOrUsable) {
  add_floor(0, 0, 100, 20, 0, 8);
  for (const double x : {10, 30, 70}) add_wall(x, 5, 15);
  const Navmesh navmesh = bake_navmesh(triangles, 1);
  const auto ground = std::make_shared<CollisionMesh>(triangles);
  int refusal_count = 0;
  for (std::size_t offset = 0; offset + 2 <= navmesh.tiles[0].size(); offset += 2) {
    for (const char* bytes : {"\x30\x01", "\xF0\x7F"}) {
      Navmesh damaged = navmesh;
      damaged.tiles[0].replace(offset, 2, bytes);
      try {
        std::ignore = PathFinder(std::move(damaged), ground)
                          .find_path(make_position(2, 10, 0.2), make_position(98, 10, 7.8));
      } catch (const std::runtime_error&) {
        ++refusal_count;
      }
    }
  }
  EXPECT_GT(refusal_count, 100);
}

TEST_F(NavigationTest, StatusNamesTheCauseOfAFailure) {
  add_floor(0, 0, 20, 20, 0);
  add_floor(30, 0, 50, 20, 0, 10);
  add_wall(10, 0, 20);
  const Vector3 position = make_position(5, 5, 0);
  EXPECT_EQ(find_path(position, make_position(15, 5, 0)).status, PathStatus::unreachable);
  EXPECT_EQ(find_path(make_position(-5e5, 5e5, 0), position).status,
            PathStatus::start_not_walkable);
  EXPECT_EQ(find_path(position, make_position(32, 10, 8)).status,
            PathStatus::destination_not_walkable);
}

TEST_F(NavigationTest, DistantFloorWithReversedWindingKeepsExactPositions) {
  add_floor(499'020, -499'020, 499'000, -499'000, 0);
  const Vector3 destination = make_position(499'015.001, -499'005.002, 0);
  const PathResult path = find_path(make_position(499'005, -499'015, 0), destination);
  ASSERT_EQ(path.corners.size(), 2U);
  EXPECT_EQ(path.corners.back().x, destination.x);
  EXPECT_EQ(path.corners.back().y, destination.y);
}

TEST_F(NavigationTest, ThreadCountDoesNotChangeTheNavmesh) {
  add_floor(0, 0, 300, 10, 0, 30);
  const Navmesh navmesh = bake_navmesh(triangles, 1);
  EXPECT_EQ(navmesh.tiles.size(), 5U);
  EXPECT_TRUE(bake_navmesh(triangles, 4) == navmesh);
}

TEST_F(NavigationTest, BakeErrorNamesTheLimit) {
  expect_bake_error("no collision triangles");
  add_wall(0, 0, 10);
  expect_bake_error("no walkable surface");
  add_floor(0, 0, 20'000, 10, 0);
  expect_bake_error("side in metres reaches 20000");
  add_floor(0, 0, 10'000, 10'000, 0);
  expect_bake_error("tile count");
  add_floor(0, 0, 10, 10, 0, 900);
  expect_bake_error("tile around [32, -22]: the height range in metres reaches 900");
  for (int index = 0; index < 400; ++index) add_floor(0, 0, 60, 60, index);
  expect_bake_error("covered cell count");
  for (int index = 0; index < 64; ++index) add_floor(0, 0, 4, 4, 3 * index);
  expect_bake_error("too many layers");
}

}  // namespace
}  // namespace nimbara::level
