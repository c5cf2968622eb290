#include "level/collision_mesh.h"

#include <random>

#include "level/demo_level.h"
#include "level/level_codec.h"
#include "level/path_finder.h"
#include "tests/support/error_matchers.h"
#include "tests/unit/level/gltf_builder.h"

namespace nimbara::level {
namespace {

Vector3 draw_offset(std::mt19937& random, double max_m) {
  std::uniform_int_distribution<std::int32_t> coordinate(-to_quanta(max_m), to_quanta(max_m));
  return {coordinate(random), coordinate(random), coordinate(random)};
}

TEST(CollisionMeshTest, HitHasItsPositionAndANormalTowardTheStart) {
  const CollisionMesh mesh({make_triangle({0, 0, 1, 4, 0, 1, 0, 4, 1})});
  const RayHit hit =
      mesh.cast_ray(make_position(1, 1, 2), make_position(1, 1, -2)).value_or(RayHit{});
  EXPECT_EQ(hit.fraction, 0.25);
  EXPECT_EQ(hit.position, make_position(1, 1, 1));
  EXPECT_THAT(hit.normal, testing::ElementsAre(0, 0, 1));
  EXPECT_THAT(mesh.cast_ray(make_position(1, 1, 0), hit.position).value_or(RayHit{}).normal,
              testing::ElementsAre(0, 0, -1));
  EXPECT_FALSE(mesh.cast_ray(make_position(1, 1, 0), hit.position - Vector3{0, 0, 1}));
  EXPECT_FALSE(mesh.cast_ray(make_position(3, 3, 0), make_position(3, 3, 2)));
  EXPECT_FALSE(mesh.cast_ray(make_position(-1, 1, 1), make_position(5, 1, 1)));
  EXPECT_FALSE(CollisionMesh({}).cast_ray({}, hit.position));
}

TEST(CollisionMeshTest, HierarchyFindsWhatAScanFinds) {
  std::mt19937 random(1);
  for (const Vector3 center : {Vector3{}, make_position(499'000, -499'000, 0)}) {
    std::vector<Triangle> triangles{default_triangle};
    while (triangles.size() < 500) {
      const Vector3 vertex = center + draw_offset(random, 40);
      triangles.push_back(
          {vertex, vertex + draw_offset(random, 6), vertex + draw_offset(random, 6)});
    }
    const CollisionMesh mesh(triangles);
    int hit_count = 0;
    for (int ray_index = 0; ray_index < 1'000; ++ray_index) {
      const Vector3 start = center + draw_offset(random, 60);
      const Vector3 end = center + draw_offset(random, 60);
      double expected_fraction = 2;
      for (const Triangle& triangle : triangles) {
        expected_fraction =
            std::min(expected_fraction,
                     intersect_triangle(triangle, start, end).value_or(RayHit{2}).fraction);
      }
      ASSERT_EQ(mesh.cast_ray(start, end).value_or(RayHit{2}).fraction, expected_fraction);
      hit_count += expected_fraction <= 1;
    }
    EXPECT_GT(hit_count, 100);
  }
}

TEST(CollisionMeshTest, NoRayLeavesAClosedMeshThroughAnEdgeOrAVertex) {
  std::mt19937 random(1);
  const Vector3 center = make_position(499'000, 499'000, 100);
  std::vector<Triangle> triangles;
  append_box_triangles(Bounds{center, center}.add_margin(to_quanta(5)), triangles);
  const CollisionMesh mesh(triangles);
  for (const Triangle& triangle : triangles) {
    for (int index = 0; index < 3 * 64; ++index) {
      const Vector3 edge_point =
          interpolate_position(triangle[index % 3], triangle[(index + 1) % 3], index % 64 / 64.0);
      const Vector3 start = center + draw_offset(random, 4);
      ASSERT_TRUE(mesh.cast_ray(start, edge_point + (edge_point - start)));
    }
  }
}

class DemoLevelTest : public testing::Test {
 protected:
  std::vector<Triangle> triangles_ =
      import_level({generate_demo_level()}).geometry.collision_triangles;
  std::shared_ptr<CollisionMesh> mesh_ = std::make_shared<CollisionMesh>(triangles_);
};

TEST_F(DemoLevelTest, SizeReaches500000TrianglesAndStaysWithinTheLimit) {
  const LevelGeometry geometry = import_level({generate_demo_level(2)}).geometry;
  EXPECT_EQ(geometry.collision_triangles.size(), 4 * triangles_.size());
  EXPECT_EQ(geometry.bounds.max.x, to_quanta(512));
  EXPECT_GT(8 * 8 * triangles_.size(), 500'000U);
  EXPECT_LE(
      geometry.visual_triangle_count / 4 * max_demo_blocks_per_side * max_demo_blocks_per_side,
      2'000'000U);
}

TEST_F(DemoLevelTest, StoredFormsDecodeToTheirSourceAndRefuseDamage) {
  const Navmesh navmesh = bake_navmesh(std::span(triangles_).first(256), 1);
  EXPECT_TRUE(decode_navmesh(encode_navmesh(navmesh)) == navmesh);
  std::string bytes = encode_triangles(triangles_);
  EXPECT_TRUE(decode_triangles(bytes) == triangles_);
  bytes.pop_back();
  EXPECT_THAT([&] { return decode_triangles(bytes); }, throws_error_containing("Zstandard"));
  bytes[0] = 9;
  EXPECT_THAT([&] { return decode_triangles(bytes); }, throws_error_containing("version 9"));
  Navmesh foreign_navmesh = navmesh;
  ++foreign_navmesh.tiles[0][4];
  EXPECT_THAT([&] { return PathFinder(foreign_navmesh, mesh_); },
              throws_error_containing("Detour's format"));
}

TEST_F(DemoLevelTest, PathsStayOnTheGroundAndPassNothing) {
  PathFinder finder(bake_navmesh(triangles_, 1), mesh_);
  std::mt19937 random(1);
  // The hill, the bridge's deck, the road below it, the houses, and each floor of the car park.
  const std::array sites{make_position(60, 196, 12), make_position(128, 128, 5.5),
                         make_position(128, 128, 0), make_position(250, 250, 0),
                         make_position(192, 50, 0),  make_position(192, 50, 3.5),
                         make_position(192, 50, 7),  make_position(192, 50, 10.5)};
  const auto draw_position = [&](Vector3 site) {
    const Vector3 offset = draw_offset(random, 3);
    return site + Vector3{offset.x, offset.y, 0};
  };
  const Vector3 tolerance = make_position(0, 0, 0.25);
  const Vector3 knee = make_position(0, 0, 0.7);
  int sample_count = 0;
  int deviation_count = 0;
  for (const Vector3& start : sites) {
    for (const Vector3& site : sites) {
      const Vector3 destination = draw_position(site);
      const PathResult path = finder.find_path(draw_position(start), destination);
      ASSERT_EQ(path.status, PathStatus::found);
      EXPECT_LT(to_meters(get_distance(path.corners.back(), destination)), 0.3);
      for (std::size_t index = 1; index < path.corners.size(); ++index) {
        const Vector3 from = path.corners[index - 1];
        const Vector3 to = path.corners[index];
        EXPECT_FALSE(mesh_->cast_ray(from + knee, to + knee));
        for (int step = 0; step < 20; ++step, ++sample_count) {
          const Vector3 point = interpolate_position(from, to, step / 20.0);
          EXPECT_TRUE(mesh_->cast_ray(point + knee, point - knee));
          deviation_count += !mesh_->cast_ray(point + tolerance, point - tolerance);
        }
      }
    }
  }
  EXPECT_LT(deviation_count, sample_count / 100);  // Only at a step.
}

TEST_F(DemoLevelTest, SearchStopsAtItsBudget) {
  PathFinder finder(bake_navmesh(triangles_, 1), mesh_);
  const auto find_roof_path = [&](int node_budget) {
    return finder.find_path(make_position(5, 250, 0), make_position(192, 50, 10.5), node_budget);
  };
  const PathResult path = find_roof_path(max_search_node_count);
  ASSERT_EQ(path.status, PathStatus::found);
  const PathResult failure = find_roof_path(path.search_node_count - 1);
  EXPECT_EQ(failure.status, PathStatus::search_limit_exceeded);
  EXPECT_EQ(failure.search_node_count, path.search_node_count - 1);
  EXPECT_TRUE(find_roof_path(path.search_node_count).corners == path.corners);
}

}  // namespace
}  // namespace nimbara::level
