// Small levels, and a body that walks in them.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "physics/capsule_controller.h"

namespace nimbara::physics {

inline constexpr Duration step_duration = 50ms;
inline constexpr double max_speed_mps = 8;

inline Vector3 make_position(double x_m, double y_m, double z_m) {
  return {to_quanta(x_m), to_quanta(y_m), to_quanta(z_m)};
}

class PhysicsFixture : public testing::Test {
 protected:
  void add_box(Vector3 min, Vector3 max) {
    level::append_box_triangles({min, max}, triangles_);
    mesh_.reset();
  }

  // A surface without thickness from y = -50 m to 50 m, through the given points [x, z] in metres.
  void add_profile(const std::vector<std::pair<double, double>>& points) {
    const auto get_vertex = [&](std::size_t index, double y_m) {
      return make_position(points[index].first, y_m, points[index].second);
    };
    for (std::size_t index = 1; index < points.size(); ++index) {
      triangles_.push_back(
          {get_vertex(index - 1, -50), get_vertex(index, -50), get_vertex(index, 50)});
      triangles_.push_back(
          {get_vertex(index - 1, -50), get_vertex(index, 50), get_vertex(index - 1, 50)});
    }
    mesh_.reset();
  }

  const level::CollisionMesh& get_mesh() { return mesh_ ? *mesh_ : mesh_.emplace(triangles_); }
  LocalGeometry get_geometry() { return LocalGeometry(get_mesh()); }

  double draw_number(double min, double max) {
    return std::uniform_real_distribution<double>(min, max)(random_);
  }

  // A walled yard with a floor at 10 m, random boxes and triangles of any slope. The body starts
  // above them.
  void build_random_level(std::uint32_t seed) {
    random_.seed(seed);
    triangles_.clear();
    const auto draw_vector = [&](double min, double max, double min_z, double max_z) {
      return Vector3{to_quanta(draw_number(min, max)), to_quanta(draw_number(min, max)),
                     to_quanta(draw_number(min_z, max_z))};
    };
    add_box(make_position(-12, -12, 10), make_position(12, 12, 30));
    for (int index = 0; index < 15; ++index) {
      const Vector3 corner = draw_vector(-12, 10, 9, 13);
      add_box(corner, corner + draw_vector(0.1, 4, 0.1, 2));
      const Vector3 vertex = draw_vector(-12, 12, 9, 12);
      triangles_.push_back(
          {vertex, vertex + draw_vector(-6, 6, -1, 4), vertex + draw_vector(-6, 6, -1, 4)});
    }
    body_ = {make_position(0, 0, 17)};
  }

  // Keeps its direction for about a second.
  void take_random_step() {
    if (random_() % 20 == 0) {
      const double angle = draw_number(0, 6.283);
      const double length_m =
          std::min(max_speed_mps, draw_number(1, 12)) * to_seconds(step_duration);
      command_.displacement =
          make_position(length_m * std::cos(angle), length_m * std::sin(angle), 0);
    }
    command_.is_jump = random_() % 25 == 0;
    body_ = step_body(get_geometry(), body_, command_, step_duration);
  }

  std::vector<level::Triangle> triangles_;
  std::mt19937 random_;
  Body body_;

 private:
  std::optional<level::CollisionMesh> mesh_;
  MoveCommand command_;
};

}  // namespace nimbara::physics
