// The static geometry of a world: its bounds and its buildings.
#pragma once

#include "game/space/obstacles.h"

namespace nimbara::game {

// Returns the nearest position within `bounds`, between the ground and max_altitude_m.
[[nodiscard]] Vector3 clamp_position(const Rectangle& bounds, Vector3 position);

class Terrain {
 public:
  explicit Terrain(const proto::WorldDefinition& definition);

  [[nodiscard]] const Rectangle& get_bounds() const { return bounds_; }
  [[nodiscard]] const ObstacleGrid& get_buildings() const { return buildings_; }
  // Shortens the components of `displacement` that lead out of the bounds, or further out.
  [[nodiscard]] Vector3 clip_to_bounds(Vector3 position, Vector3 displacement) const;
  // Shortens a climb that leads above the world's flight ceiling, or further above it.
  [[nodiscard]] Vector3 clip_climb(Vector3 position, Vector3 displacement) const;
  // Returns whether neither the bounds nor a building obstructs the straight path.
  [[nodiscard]] bool is_path_clear(const Pose& pose, Vector3 displacement) const;

 private:
  Rectangle bounds_;
  std::int32_t flight_ceiling_;
  ObstacleGrid buildings_;
};

}  // namespace nimbara::game
