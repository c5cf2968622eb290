#include "level/demo_level.h"

#include <random>

#include "level/glb_writer.h"

namespace nimbara::level {
namespace {

using Point = std::array<double, 3>;  // In metres from the block's south-west corner.

constexpr double slab_thickness_m = 0.3;
constexpr double parapet_height_m = 1.1;
constexpr double parapet_thickness_m = 0.25;

Vector3 to_position(const Point& point) {
  return {to_quanta(point[0]), to_quanta(point[1]), to_quanta(point[2])};
}

// With `rise_m`, the end of the box that has the maximum on `axis` is that much higher.
void add_box(ColoredMesh& mesh, const Point& min, const Point& max, double rise_m = 0,
             std::int32_t Vector3::*axis = &Vector3::x) {
  const Bounds box{to_position(min), to_position(max)};
  const std::size_t first_index = mesh.triangles.size();
  append_box_triangles(box, mesh.triangles);
  for (Triangle& triangle : std::span(mesh.triangles).subspan(first_index)) {
    for (Vector3& vertex : triangle) {
      if (vertex.*axis == box.max.*axis) vertex.z += to_quanta(rise_m);
    }
  }
}

ColoredMesh make_ground(double hill_height_m) {
  constexpr int cell_side_m = 4;
  constexpr double hill_radius_m = 52;
  const auto make_vertex = [&](double x, double y) {
    const double squared_distance = (x - 60) * (x - 60) + (y - 196) * (y - 196);
    const double weight = std::max(0.0, 1 - squared_distance / (hill_radius_m * hill_radius_m));
    return to_position({x, y, hill_height_m * weight * weight});
  };
  ColoredMesh mesh{"Ground", {0.16, 0.34, 0.1}};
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
  constexpr double thickness_m = 0.02;
  ColoredMesh mesh{"Roads-nocol", {0.05, 0.05, 0.06}};
  add_box(mesh, {0, 120, 0}, {demo_block_side_m, 136, thickness_m});
  add_box(mesh, {123, 0, 0}, {133, 80, thickness_m});
  add_box(mesh, {123, 176, 0}, {133, demo_block_side_m, thickness_m});
  add_box(mesh, {133, 70, 0}, {168, 78, thickness_m});
  add_box(mesh, {168, 40, 0}, {216, 78, thickness_m});
  return mesh;
}

ColoredMesh make_bridge() {
  constexpr double west = 123;
  constexpr double east = 133;
  constexpr double deck_height_m = 5.5;
  constexpr double span_length_m = 32;
  ColoredMesh mesh{"Bridge", {0.45, 0.43, 0.4}};
  double south = 80;
  double height = 0;
  for (const double rise_m : {deck_height_m, 0.0, -deck_height_m}) {
    const double north = south + span_length_m;
    add_box(mesh, {west, south, height - slab_thickness_m}, {east, north, height}, rise_m,
            &Vector3::y);
    for (const double x : {west, east - parapet_thickness_m}) {
      add_box(mesh, {x, south, height}, {x + parapet_thickness_m, north, height + parapet_height_m},
              rise_m, &Vector3::y);
    }
    if (height > 0)
      add_box(mesh, {west + 1, south - 0.5, 0}, {east - 1, south + 0.5, height - slab_thickness_m});
    south = north;
    height += rise_m;
  }
  return mesh;
}

// The ramps rise eastwards, above each other along the north side.
ColoredMesh make_car_park() {
  constexpr int storey_count = 3;
  constexpr double storey_height_m = 3.5;
  constexpr double west = 168;
  constexpr double east = 216;
  constexpr double south = 40;
  constexpr double north = 78;
  constexpr double ramp_west = 176;
  constexpr double ramp_east = 208;
  constexpr double ramp_south = 72;
  constexpr double wall = parapet_thickness_m;
  ColoredMesh mesh{"CarPark", {0.5, 0.52, 0.55}};
  for (int storey = 0; storey < storey_count; ++storey) {
    const double floor = storey * storey_height_m;
    const double deck = floor + storey_height_m;
    const double ceiling = deck - slab_thickness_m;
    add_box(mesh, {west, south, ceiling}, {east, ramp_south, deck});
    add_box(mesh, {ramp_west, ramp_south, floor - slab_thickness_m}, {ramp_east, north, floor},
            storey_height_m);
    add_box(mesh, {ramp_west, north - wall, floor}, {ramp_east, north, floor + parapet_height_m},
            storey_height_m);
    const double top = deck + parapet_height_m;
    for (const auto& [min_x, max_x] : {std::pair{west, ramp_west}, {ramp_east, east}}) {
      add_box(mesh, {min_x, ramp_south, ceiling}, {max_x, north, deck});
      add_box(mesh, {min_x, north - wall, deck}, {max_x, north, top});
    }
    add_box(mesh, {west, south, deck}, {east, south + wall, top});
    add_box(mesh, {ramp_west, ramp_south - wall, deck}, {ramp_east, ramp_south, top});
    for (const double x : {west, east - wall})
      add_box(mesh, {x, south, deck}, {x + wall, north, top});
  }
  for (const double x : {west + 1, west + 16, east - 17, east - 2}) {
    for (const double y : {south + 1, south + 15, ramp_south - 2}) {
      add_box(mesh, {x, y, 0}, {x + 1, y + 1, storey_count * storey_height_m - slab_thickness_m});
    }
  }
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
    for (ColoredMesh mesh : {make_ground(12 + (index % 64) / 8.0), make_roads(), make_bridge(),
                             make_car_park(), make_houses(random)}) {
      for (Triangle& triangle : mesh.triangles) {
        for (Vector3& vertex : triangle) vertex = vertex + offset;
      }
      meshes.push_back(std::move(mesh));
    }
  }
  return write_glb(meshes);
}

}  // namespace nimbara::level
