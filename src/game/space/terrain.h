// The static geometry of a world: its bounds, its buildings and its levels.
#pragma once

#include "game/space/obstacles.h"
#include "level/loaded_level.h"

namespace nimbara::game {

// Returns the nearest position within `bounds`, between the ground and max_altitude_m.
[[nodiscard]] Vector3 clamp_position(const Rectangle& bounds, Vector3 position);

class Terrain {
 public:
  explicit Terrain(const proto::WorldDefinition& definition, level::LevelSet levels = {});

  void set_levels(level::LevelSet levels) { levels_ = std::move(levels); }
  // Returns null if the instance has no level.
  [[nodiscard]] const level::LoadedLevel* find_level(InstanceId instance) const;

  [[nodiscard]] const Rectangle& get_bounds() const { return bounds_; }
  [[nodiscard]] const ObstacleGrid& get_buildings() const { return buildings_; }
  // Shortens the components of `displacement` that lead out of the bounds, or further out.
  [[nodiscard]] Vector3 clip_to_bounds(Vector3 position, Vector3 displacement) const;
  // Shortens a climb that leads above the world's flight ceiling, or further above it.
  [[nodiscard]] Vector3 clip_climb(Vector3 position, Vector3 displacement) const;
  // Returns whether the straight path stays within the bounds, and hits no building and no wall of
  // a level.
  [[nodiscard]] bool is_path_clear(const Pose& pose, Vector3 displacement) const;

 private:
  Rectangle bounds_;
  std::int32_t flight_ceiling_;
  ObstacleGrid buildings_;
  level::LevelSet levels_;
};

}  // namespace nimbara::game
