// The generated structures of the demo level and the demo city. Lengths are in metres.
#pragma once

#include "level/glb_writer.h"

namespace nimbara::level {

using PointInMeters = std::array<double, 3>;

inline constexpr std::array asphalt_color{0.065, 0.07, 0.09};
inline constexpr std::array grass_color{0.2, 0.4, 0.11};
inline constexpr double asphalt_thickness_m = 0.02;

[[nodiscard]] Vector3 to_position(const PointInMeters& point);
// With `rise_m`, the end of the box that has the maximum on `axis` is that much higher.
void add_box(ColoredMesh& mesh, const PointInMeters& min, const PointInMeters& max,
             double rise_m = 0, std::int32_t Vector3::*axis = &Vector3::x);

// It leads from [128, 80] to [128, 176], and its deck is 5.5 m high.
[[nodiscard]] std::vector<ColoredMesh> make_bridge();
// It covers [168, 40, 216, 78]. Its ramps rise eastwards from [176, 75], above each other.
[[nodiscard]] std::vector<ColoredMesh> make_car_park();
// Returns a hill's height at `distance_m` from its top, as a fraction of that of the top.
[[nodiscard]] double get_hill_profile(double distance_m, double radius_m);
// A round hill about the origin, with pines on and around it, and a pavilion on its top.
[[nodiscard]] std::vector<ColoredMesh> make_wooded_hill(double radius_m, double height_m);

}  // namespace nimbara::level
