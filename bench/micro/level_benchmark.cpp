// Measures the sizes, the load time and the queries of a level, in CPU time of one thread.
// Usage: level_benchmark [BLOCKS_PER_SIDE of the demo level | FILE of a square level at the origin]
#include <fmt/core.h>

#include <ctime>
#include <random>

#include "game/space/level_sight.h"
#include "level/demo_level.h"
#include "level/importer.h"
#include "level/level_codec.h"
#include "level/path_finder.h"
#include "physics/capsule_controller.h"
#include "physics/pose_validator.h"

namespace nimbara {
namespace {

constexpr int query_count = 20'000;
constexpr int path_count = 500;

// Calls run(index) for each index below `call_count`.
template <typename Function>
void print_cpu_time(std::string_view label, int call_count, const Function& run) {
  const std::clock_t start_time = std::clock();
  for (int index = 0; index < call_count; ++index) run(index);
  const double duration_us = 1e6 * static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC;
  fmt::print("{:<28}{:>14.1f} us\n", label, duration_us / call_count);
}

// Returns positions on the highest surfaces.
std::vector<Vector3> draw_positions(const level::CollisionMesh& mesh, std::int32_t side) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::uniform_int_distribution<std::int32_t> coordinate(0, side);
  std::vector<Vector3> positions(query_count);
  for (Vector3& position : positions) {
    position = {coordinate(random), coordinate(random), 0};
    if (const auto hit = mesh.cast_ray(position + Vector3{0, 0, to_quanta(100)}, position))
      position = hit->position;
  }
  return positions;
}

Vector3 make_offset(double length_m, int angle) {
  return {to_quanta(length_m * std::cos(angle)), to_quanta(length_m * std::sin(angle)), 0};
}

void measure_collisions(const level::LoadedLevel& level, const std::vector<Vector3>& positions) {
  const level::CollisionMesh& mesh = *level.collision;
  for (const double length_m : {10, 200, 1'000}) {
    std::size_t test_count = 0;
    print_cpu_time(fmt::format("ray of {} m", length_m), query_count, [&](int index) {
      const Vector3 eye = positions[index] + Vector3{0, 0, to_quanta(game::eye_height_m)};
      std::ignore = mesh.cast_ray(eye, eye + make_offset(length_m, index), &test_count);
    });
    fmt::print("  tests per ray: {}\n", test_count / query_count);
  }
  print_cpu_time("line of sight of 10 m", query_count, [&](int index) {
    std::ignore = game::is_sight_obstructed(level, positions[index],
                                            positions[index] + make_offset(10, index),
                                            [](Vector3, Vector3) { return false; });
  });
  for (const double speed_mps : {1.4, 8.0}) {
    print_cpu_time(fmt::format("capsule step at {} m/s", speed_mps), query_count, [&](int index) {
      std::ignore = physics::step_body(physics::LocalGeometry(mesh), {positions[index]},
                                       {make_offset(speed_mps / 20, index)}, 50ms);
    });
  }
  print_cpu_time("pose report at 8 m/s", query_count, [&](int index) {
    const physics::LocalGeometry geometry(mesh);
    const physics::ReportLimits limits{8, 50ms};
    physics::ReportState state = physics::make_report_state(geometry, limits, {positions[index]});
    std::ignore =
        physics::validate_report(geometry, limits, state.position + make_offset(0.4, index), state);
    physics::advance_report_state(geometry, limits, {}, state);
  });
}

void measure_paths(level::PathFinder& finder, const level::CollisionMesh& mesh,
                   const std::vector<Vector3>& positions) {
  for (const double length_m : {50, 250, 1'000}) {
    std::vector<std::pair<Vector3, Vector3>> endpoints;
    std::size_t node_count = 0;
    std::size_t test_count = 0;
    std::size_t corner_count = 0;
    for (int index = 0; index < query_count && endpoints.size() < path_count; ++index) {
      const Vector3 point = positions[index] + make_offset(length_m, index);
      const auto ground = mesh.cast_ray(point + Vector3{0, 0, to_quanta(100)},
                                        point - Vector3{0, 0, to_quanta(100)});
      if (!ground) continue;
      const Vector3 destination = ground->position;
      const level::PathResult path = finder.find_path(positions[index], destination);
      if (path.status != level::PathStatus::found) continue;
      endpoints.emplace_back(positions[index], destination);
      node_count += path.search_node_count;
      test_count += path.test_count;
      corner_count += path.corners.size();
    }
    if (endpoints.size() < path_count) continue;
    print_cpu_time(fmt::format("path of {} m", length_m), path_count, [&](int index) {
      std::ignore = finder.find_path(endpoints[index].first, endpoints[index].second);
    });
    fmt::print("  polygons, tests and waypoints per path: {}, {}, {}\n", node_count / path_count,
               test_count / path_count, corner_count / path_count);
  }
  print_cpu_time("search of 8,192 polygons", 20, [&](int /*index*/) {
    const Vector3 inside_house{to_quanta(20), to_quanta(20), 0};
    std::ignore = finder.find_path({to_quanta(5), to_quanta(5), 0}, inside_house, 8'192);
  });
}

void run_benchmark(const std::string& source) {
  const level::ImportedLevel imported =
      std::filesystem::is_regular_file(source)
          ? level::import_level_file(source, level::find_root_directory(source))
          : level::import_level({level::generate_demo_level(std::stoi(source))});
  const std::vector<level::Triangle>& triangles = imported.geometry.collision_triangles;
  const std::string collision = level::encode_triangles(triangles);
  std::string navmesh;
  print_cpu_time("bake", 1, [&](int /*index*/) {
    navmesh = level::encode_navmesh(level::bake_navmesh(triangles, 1));
  });
  fmt::print("{} triangles; bytes of the model, the collision and the navmesh: {}, {}, {}\n",
             triangles.size(), imported.level.get_bytes().size(), collision.size(), navmesh.size());
  level::LoadedLevel level;
  print_cpu_time("load", 1, [&](int /*index*/) {
    level.collision = std::make_shared<level::CollisionMesh>(level::decode_triangles(collision));
    level.path_finder =
        std::make_shared<level::PathFinder>(level::decode_navmesh(navmesh), level.collision);
  });
  const std::vector<Vector3> positions =
      draw_positions(*level.collision, imported.geometry.bounds.max.x);
  measure_collisions(level, positions);
  measure_paths(*level.path_finder, *level.collision, positions);
}

}  // namespace
}  // namespace nimbara

int main(int argument_count, char** arguments) {
  nimbara::run_benchmark(argument_count > 1 ? arguments[1] : "8");
}
