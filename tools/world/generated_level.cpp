#include "tools/world/generated_level.h"

#include <numbers>
#include <set>

#include "assets/asset.h"
#include "level/collision_mesh.h"
#include "level/glb_writer.h"
#include "level/level_codec.h"
#include "protocol/codec/conversions.h"
#include "tools/scenario/points.h"

namespace nimbara::bench {
namespace {

constexpr std::int32_t lot_side = 80 * quanta_per_meter;
constexpr double max_level_height_m = 50;
constexpr double tower_radius_m = 6;
constexpr double tower_height_m = 20;
constexpr double foundation_depth_m = 3;
constexpr int tower_side_count = 12;
constexpr double bridge_length_m = 56;
constexpr double bridge_width_m = 8;
constexpr double bridge_height_m = 4.5;
constexpr int bridge_section_count = 14;

// The hills are up to 30 m high, and their slopes reach 15 degrees.
Vector3 make_ground_position(double x_m, double y_m) {
  const double height_m = 15.5 + 12 * std::sin(x_m / 95) * std::sin(y_m / 110 + 1) +
                          3 * std::sin(x_m / 37 + y_m / 53) + 0.4 * std::sin(x_m / 11 - y_m / 8);
  return {to_quanta(x_m), to_quanta(y_m), to_quanta(height_m)};
}

void add_quad(const std::array<Vector3, 4>& corners, std::vector<level::Triangle>& triangles) {
  triangles.push_back({corners[0], corners[1], corners[2]});
  triangles.push_back({corners[0], corners[2], corners[3]});
}

void add_ground(const Rectangle& bounds, int triangle_count,
                std::vector<level::Triangle>& triangles) {
  const auto side_count = static_cast<int>(std::ceil(std::sqrt(triangle_count / 2.0)));
  const auto make_vertex = [&](double column, double row) {
    return make_ground_position(
        to_meters(std::lerp(bounds.min_x, bounds.max_x, column / side_count)),
        to_meters(std::lerp(bounds.min_y, bounds.max_y, row / side_count)));
  };
  for (int row = 0; row < side_count; ++row) {
    for (int column = 0; column < side_count; ++column) {
      add_quad({make_vertex(column, row), make_vertex(column + 1, row),
                make_vertex(column + 1, row + 1), make_vertex(column, row + 1)},
               triangles);
    }
  }
}

// An arch without parapets, whose ends are below the ground.
void add_bridge(Vector3 center, bool leads_east, std::vector<level::Triangle>& triangles) {
  const auto make_vertex = [&](double section, double side) {
    const double fraction = section / bridge_section_count;
    const double along_m = (fraction - 0.5) * bridge_length_m;
    const double across_m = side * bridge_width_m / 2;
    const double height_m = (bridge_height_m + 0.5) * std::sin(std::numbers::pi * fraction) - 0.5;
    return make_ground_position(to_meters(center.x) + (leads_east ? along_m : -across_m),
                                to_meters(center.y) + (leads_east ? across_m : along_m)) +
           Vector3{0, 0, to_quanta(height_m)};
  };
  for (int section = 0; section < bridge_section_count; ++section) {
    add_quad({make_vertex(section, -1), make_vertex(section + 1, -1), make_vertex(section + 1, 1),
              make_vertex(section, 1)},
             triangles);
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
    add_quad({first, second, second + up, first + up}, triangles);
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

Vector3 find_ground_position(const City& city, Point point) {
  return city.level_triangle_count > 0 ? make_ground_position(point.x, point.y)
                                       : to_position(point);
}

void add_generated_level(int triangle_count, proto::CreateWorld& world) {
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
      const Vector3 center = make_ground_position(to_meters(x), to_meters(y));
      if ((x / lot_side + y / lot_side) % 2 == 1) {
        add_bridge(center, /*leads_east=*/x / lot_side % 2 == 0, triangles);
      } else if (!occupied_centers.contains({x, y})) {
        add_tower(center - Vector3{0, 0, to_quanta(foundation_depth_m)}, triangles);
      }
    }
  }
  add_level(triangles, world);
  const level::CollisionMesh mesh(std::move(triangles));
  const auto lift_pose = [&](proto::Pose& pose) {
    const Vector3 position = from_proto(pose.position());
    const auto hit =
        mesh.cast_ray(position + Vector3{0, 0, to_quanta(max_level_height_m)}, position);
    if (hit) pose.mutable_position()->set_z(hit->position.z);
  };
  for (proto::Object& object : *world.mutable_objects()) {
    if (object.has_pose()) lift_pose(*object.mutable_pose());
  }
  std::ranges::for_each(*world.mutable_definition()->mutable_spawn_points(), lift_pose);
}

}  // namespace nimbara::bench
