#include "level/demo_landmarks.h"

#include <numbers>

namespace nimbara::level {
namespace {

using Point = PointInMeters;

constexpr double full_turn = 2 * std::numbers::pi;
constexpr double slab_thickness_m = 0.3;
constexpr double parapet_height_m = 1.1;
constexpr double parapet_thickness_m = 0.25;
constexpr double marking_height_m = 2 * asphalt_thickness_m;
constexpr std::array concrete_color{0.62, 0.6, 0.56};
constexpr std::array marking_color{0.85, 0.83, 0.75};
constexpr std::array red_color{0.62, 0.1, 0.06};

// The corners are counterclockwise when seen from the front.
void add_quad(ColoredMesh& mesh, const std::array<Point, 4>& corners) {
  for (const int index : {1, 2}) {
    mesh.triangles.push_back(
        {to_position(corners[0]), to_position(corners[index]), to_position(corners[index + 1])});
  }
}

// Adds a strip that faces upwards, around the line from `start` to `end`.
void add_strip(ColoredMesh& mesh, const Point& start, const Point& end, double width_m) {
  const double scale = width_m / 2 / std::hypot(end[0] - start[0], end[1] - start[1]);
  const auto shift_left = [&](const Point& point, double factor) {
    return Point{point[0] - factor * (end[1] - start[1]), point[1] + factor * (end[0] - start[0]),
                 point[2]};
  };
  add_quad(mesh, {shift_left(start, scale), shift_left(start, -scale), shift_left(end, -scale),
                  shift_left(end, scale)});
}

Point get_circle_point(const Point& center, double radius_m, double turns) {
  return {center[0] + radius_m * std::cos(turns * full_turn),
          center[1] + radius_m * std::sin(turns * full_turn), center[2]};
}

void add_cone(ColoredMesh& mesh, const Point& base, double radius_m, double height_m) {
  constexpr int side_count = 6;
  const Vector3 apex = to_position({base[0], base[1], base[2] + height_m});
  for (int side = 0; side < side_count; ++side) {
    const Vector3 first = to_position(get_circle_point(base, radius_m, 1.0 * side / side_count));
    const Vector3 second = to_position(get_circle_point(base, radius_m, (side + 1.0) / side_count));
    mesh.triangles.push_back({first, second, apex});
    mesh.triangles.push_back({second, first, to_position(base)});
  }
}

void add_post(ColoredMesh& mesh, const Point& base, double height_m) {
  constexpr double half_width_m = 0.18;
  const auto [x, y, z] = base;
  add_box(mesh, {x - half_width_m, y - half_width_m, z - 0.5},
          {x + half_width_m, y + half_width_m, z + height_m});
}

}  // namespace

Vector3 to_position(const Point& point) {
  return {to_quanta(point[0]), to_quanta(point[1]), to_quanta(point[2])};
}

void add_box(ColoredMesh& mesh, const Point& min, const Point& max, double rise_m,
             std::int32_t Vector3::*axis) {
  const Bounds box{to_position(min), to_position(max)};
  const std::size_t first_index = mesh.triangles.size();
  append_box_triangles(box, mesh.triangles);
  for (Triangle& triangle : std::span(mesh.triangles).subspan(first_index)) {
    for (Vector3& vertex : triangle) {
      if (vertex.*axis == box.max.*axis) vertex.z += to_quanta(rise_m);
    }
  }
}

std::vector<ColoredMesh> make_bridge() {
  constexpr double west = 123;
  constexpr double east = 133;
  constexpr double deck_height_m = 5.5;
  constexpr double span_length_m = 32;
  ColoredMesh mesh{"Bridge", concrete_color};
  ColoredMesh parapets{"BridgeParapets", red_color};
  ColoredMesh asphalt{"BridgeAsphalt-nocol", asphalt_color};
  ColoredMesh markings{"BridgeMarkings-nocol", marking_color};
  double south = 80;
  double height = 0;
  for (const double rise_m : {deck_height_m, 0.0, -deck_height_m}) {
    const double north = south + span_length_m;
    add_box(mesh, {west, south, height - slab_thickness_m}, {east, north, height}, rise_m,
            &Vector3::y);
    for (const double x : {west, east - parapet_thickness_m}) {
      add_box(parapets, {x, south, height},
              {x + parapet_thickness_m, north, height + parapet_height_m}, rise_m, &Vector3::y);
    }
    if (height > 0)
      add_box(mesh, {west + 1, south - 0.5, 0}, {east - 1, south + 0.5, height - slab_thickness_m});
    const auto get_axis_point = [&](double fraction, double lift_m) {
      return Point{(west + east) / 2, south + fraction * span_length_m,
                   height + fraction * rise_m + lift_m};
    };
    add_strip(asphalt, get_axis_point(0, asphalt_thickness_m),
              get_axis_point(1, asphalt_thickness_m), 8);
    for (const double fraction : {0.05, 0.25, 0.45, 0.65, 0.85}) {
      add_strip(markings, get_axis_point(fraction, marking_height_m),
                get_axis_point(fraction + 0.1, marking_height_m), 0.2);
    }
    south = north;
    height += rise_m;
  }
  return {mesh, parapets, asphalt, markings};
}

std::vector<ColoredMesh> make_car_park() {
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
  ColoredMesh mesh{"CarPark", concrete_color};
  ColoredMesh asphalt{"CarParkAsphalt-nocol", {0.17, 0.18, 0.21}};
  ColoredMesh markings{"CarParkMarkings-nocol", marking_color};
  std::array<ColoredMesh, storey_count> storeys{{{"Storey1", {0.03, 0.4, 0.38}},
                                                 {"Storey2", {0.85, 0.5, 0.05}},
                                                 {"Storey3", {0.06, 0.2, 0.6}}}};
  for (int storey = 0; storey < storey_count; ++storey) {
    ColoredMesh& parapets = storeys[storey];
    const double floor = storey * storey_height_m;
    const double deck = floor + storey_height_m;
    const double ceiling = deck - slab_thickness_m;
    add_box(mesh, {west, south, ceiling}, {east, ramp_south, deck});
    add_box(mesh, {ramp_west, ramp_south, floor - slab_thickness_m}, {ramp_east, north, floor},
            storey_height_m);
    add_box(parapets, {ramp_west, north - wall, floor},
            {ramp_east, north, floor + parapet_height_m}, storey_height_m);
    const double top = deck + parapet_height_m;
    for (const auto& [min_x, max_x] : {std::pair{west, ramp_west}, {ramp_east, east}}) {
      add_box(mesh, {min_x, ramp_south, ceiling}, {max_x, north, deck});
      add_box(parapets, {min_x, north - wall, deck}, {max_x, north, top});
    }
    add_box(parapets, {west, south, deck}, {east, south + wall, top});
    add_box(parapets, {ramp_west, ramp_south - wall, deck}, {ramp_east, ramp_south, top});
    for (const double x : {west, east - wall})
      add_box(parapets, {x, south, deck}, {x + wall, north, top});
    const double lift_m = asphalt_thickness_m;
    const double deck_axis = (south + ramp_south) / 2;
    const double ramp_axis = (ramp_south + north) / 2;
    add_strip(asphalt, {west + 1, deck_axis, deck + lift_m}, {east - 1, deck_axis, deck + lift_m},
              ramp_south - south - 2);
    add_strip(asphalt, {ramp_west, ramp_axis, floor + lift_m},
              {ramp_east, ramp_axis, deck + lift_m}, 4.5);
    for (int bay = 1; bay < 16; ++bay) {
      const double x = west + 3 * bay;
      for (const double y : {south + 1, south + 13})
        add_strip(markings, {x, y, deck + marking_height_m}, {x, y + 5, deck + marking_height_m},
                  0.15);
    }
  }
  for (const double x : {west + 1, west + 16, east - 17, east - 2}) {
    for (const double y : {south + 1, south + 15, ramp_south - 2}) {
      add_box(mesh, {x, y, 0}, {x + 1, y + 1, storey_count * storey_height_m - slab_thickness_m});
    }
  }
  return {mesh, asphalt, markings, storeys[0], storeys[1], storeys[2]};
}

double get_hill_profile(double distance_m, double radius_m) {
  const double weight = std::max(0.0, 1 - distance_m * distance_m / (radius_m * radius_m));
  return weight * weight;
}

std::vector<ColoredMesh> make_wooded_hill(double radius_m, double height_m) {
  constexpr int ring_count = 11;
  constexpr int sector_count = 28;
  constexpr int pine_count = 34;
  const auto get_surface_point = [&](double distance_m, double turns) {
    return get_circle_point({0, 0, height_m * get_hill_profile(distance_m, radius_m)}, distance_m,
                            turns);
  };
  ColoredMesh grass{"Hill", grass_color};
  ColoredMesh paths{"Paths", {0.62, 0.5, 0.32}};
  for (int index = 0; index < ring_count * sector_count; ++index) {
    const auto [ring, sector] = std::div(index, sector_count);
    const auto get_corner = [&](double ring_index, double sector_index) {
      return get_surface_point(radius_m * ring_index / ring_count,
                               (sector_index + ring_index / 2) / sector_count);
    };
    add_quad(ring < 2 || sector % (sector_count / 2) == 2 ? paths : grass,
             {get_corner(ring, sector), get_corner(ring + 1, sector),
              get_corner(ring + 1, sector + 1), get_corner(ring, sector + 1)});
  }
  ColoredMesh trunks{"Trunks", {0.16, 0.08, 0.04}};
  ColoredMesh crowns{"Crowns-nocol", {0.04, 0.22, 0.09}};
  for (int index = 0; index < pine_count; ++index) {
    const double fraction = 0.4 + 0.7 * index / pine_count;
    const double sector = 4 + index * 7 % 12 + index % 2 * sector_count / 2.0;  // Beside the paths.
    const auto [x, y, z] =
        get_surface_point(radius_m * fraction, (sector + fraction * ring_count / 2) / sector_count);
    const double scale = 0.8 + index % 5 * 0.12;
    add_post(trunks, {x, y, z}, 3);
    for (const double tier : {0, 1, 2})
      add_cone(crowns, {x, y, z + 2.6 + tier * 1.4 * scale}, (2.2 - tier * 0.5) * scale,
               2.8 * scale);
  }
  ColoredMesh columns{"Columns", marking_color};
  for (int index = 0; index < 6; ++index) add_post(columns, get_surface_point(4, index / 6.0), 4.3);
  ColoredMesh roof{"Roof", red_color};
  add_cone(roof, {0, 0, height_m + 4}, 5.2, 2.8);
  return {grass, paths, trunks, crowns, columns, roof};
}

}  // namespace nimbara::level
