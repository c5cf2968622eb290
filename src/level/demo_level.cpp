#include "level/demo_level.h"

#include <random>

#include "level/demo_landmarks.h"

namespace nimbara::level {
namespace {

ColoredMesh make_ground(double hill_height_m) {
  constexpr int cell_side_m = 4;
  constexpr double hill_radius_m = 52;
  const auto make_vertex = [&](double x, double y) {
    return to_position(
        {x, y, hill_height_m * get_hill_profile(std::hypot(x - 60, y - 196), hill_radius_m)});
  };
  ColoredMesh mesh{"Ground", grass_color};
  for (int y = 0; y < demo_block_side_m; y += cell_side_m) {
    for (int x = 0; x < demo_block_side_m; x += cell_side_m) {
      const Vector3 south_west = make_vertex(x, y);
      const Vector3 north_east = make_vertex(x + cell_side_m, y + cell_side_m);
      mesh.triangles.push_back({south_west, make_vertex(x + cell_side_m, y), north_east});
      mesh.triangles.push_back({south_west, north_east, make_vertex(x, y + cell_side_m)});
    }
  }
  return mesh;
}

ColoredMesh make_roads() {
  constexpr double thickness_m = asphalt_thickness_m;
  ColoredMesh mesh{"Roads-nocol", asphalt_color};
  add_box(mesh, {0, 120, 0}, {demo_block_side_m, 136, thickness_m});
  add_box(mesh, {123, 0, 0}, {133, 80, thickness_m});
  add_box(mesh, {123, 176, 0}, {133, demo_block_side_m, thickness_m});
  add_box(mesh, {133, 70, 0}, {168, 78, thickness_m});
  add_box(mesh, {168, 40, 0}, {216, 78, thickness_m});
  return mesh;
}

ColoredMesh make_houses(std::minstd_rand& random) {
  ColoredMesh mesh{"Houses", {0.62, 0.42, 0.3}};
  for (const double origin : {16, 152}) {
    for (const double x : {origin, origin + 32, origin + 64}) {
      for (const double y : {origin, origin + 32, origin + 64}) {
        const auto draw_length = [&] { return static_cast<double>(random() % 12); };
        add_box(mesh, {x, y, 0},
                {x + 12 + draw_length(), y + 12 + draw_length(), 4 + draw_length()});
      }
    }
  }
  return mesh;
}

}  // namespace

std::string generate_demo_level(int blocks_per_side) {
  std::minstd_rand random;  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::vector<ColoredMesh> meshes;
  for (int index = 0; index < blocks_per_side * blocks_per_side; ++index) {
    const auto [row, column] = std::div(index, blocks_per_side);
    const Vector3 offset{to_quanta(column * demo_block_side_m), to_quanta(row * demo_block_side_m)};
    std::vector block{make_ground(12 + (index % 64) / 8.0), make_roads()};
    for (const auto& landmark : {make_bridge(), make_car_park()})
      block.insert(block.end(), landmark.begin(), landmark.end());
    block.push_back(make_houses(random));
    for (ColoredMesh& mesh : block) {
      for (Triangle& triangle : mesh.triangles) {
        for (Vector3& vertex : triangle) vertex = vertex + offset;
      }
      meshes.push_back(std::move(mesh));
    }
  }
  return write_glb(meshes);
}

}  // namespace nimbara::level
