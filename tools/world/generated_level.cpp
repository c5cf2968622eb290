#include "tools/world/generated_level.h"

#include <numbers>
#include <set>

#include "assets/asset.h"
#include "level/glb_writer.h"
#include "level/level_codec.h"
#include "protocol/codec/conversions.h"

namespace nimbara::bench {
namespace {

constexpr double max_ground_height_m = 0.2;
constexpr std::int32_t lot_side = 80 * quanta_per_meter;
constexpr double tower_radius_m = 6;
constexpr double tower_height_m = 20;
constexpr int tower_side_count = 12;

void add_ground(const Rectangle& bounds, int triangle_count,
                std::vector<level::Triangle>& triangles) {
  const auto side_count = static_cast<int>(std::ceil(std::sqrt(triangle_count / 2.0)));
  const auto make_vertex = [&](double column, double row) {
    return Vector3{
        static_cast<std::int32_t>(std::lerp(bounds.min_x, bounds.max_x, column / side_count)),
        static_cast<std::int32_t>(std::lerp(bounds.min_y, bounds.max_y, row / side_count)),
        to_quanta(max_ground_height_m * std::abs(std::sin(column) * std::cos(2 * row)))};
  };
  for (int row = 0; row < side_count; ++row) {
    for (int column = 0; column < side_count; ++column) {
      const Vector3 south_west = make_vertex(column, row);
      const Vector3 north_east = make_vertex(column + 1, row + 1);
      triangles.push_back({south_west, make_vertex(column + 1, row), north_east});
      triangles.push_back({south_west, north_east, make_vertex(column, row + 1)});
    }
  }
}

void add_tower(Vector3 center, std::vector<level::Triangle>& triangles) {
  const Vector3 up{0, 0, to_quanta(tower_height_m)};
  const auto make_corner = [&](int index) {
    const double angle = 2 * std::numbers::pi * (index % tower_side_count) / tower_side_count;
    return center + Vector3{to_quanta(tower_radius_m * std::cos(angle)),
                            to_quanta(tower_radius_m * std::sin(angle))};
  };
  for (int index = 0; index < tower_side_count; ++index) {
    const Vector3 first = make_corner(index);
    const Vector3 second = make_corner(index + 1);
    triangles.push_back({first, second, second + up});
    triangles.push_back({first, second + up, first + up});
    triangles.push_back({first + up, second + up, center + up});
  }
}

}  // namespace

void add_level(const std::vector<level::Triangle>& triangles, proto::CreateWorld& world) {
  level::Bounds bounds;
  for (const level::Triangle& triangle : triangles) bounds.include_triangle(triangle);
  const std::array<level::ColoredMesh, 1> meshes{{{"City", {0.5, 0.5, 0.5}, triangles}}};
  assets::ChunkMap chunks;
  proto::Level& level = *world.mutable_definition()->add_levels();
  level.set_floor_height(std::min(bounds.min.z, 0));
  *level.mutable_model() = assets::split_asset(level::write_glb(meshes), chunks);
  *level.mutable_collision() = assets::split_asset(level::encode_triangles(triangles), chunks);
  for (const auto& [hash, chunk] : chunks) world.add_asset_chunks(*chunk);
}

std::vector<level::Triangle> generate_level(const proto::CreateWorld& world, int triangle_count) {
  const Rectangle bounds = from_proto(world.definition().bounds());
  std::vector<level::Triangle> triangles;
  add_ground(bounds, triangle_count, triangles);
  std::set<std::pair<std::int32_t, std::int32_t>> occupied_centers;
  for (const proto::Object& object : world.objects()) {
    const Vector3 position = from_proto(object.pose().position());
    const Vector3 center{position.x / lot_side * lot_side + lot_side / 2,
                         position.y / lot_side * lot_side + lot_side / 2};
    if (to_meters(get_distance(position, center)) < tower_radius_m + 1)
      occupied_centers.emplace(center.x, center.y);
  }
  for (std::int32_t y = lot_side / 2; y < bounds.max_y; y += lot_side) {
    for (std::int32_t x = lot_side / 2; x < bounds.max_x; x += lot_side) {
      if (!occupied_centers.contains({x, y})) add_tower({x, y}, triangles);
    }
  }
  return triangles;
}

}  // namespace nimbara::bench
