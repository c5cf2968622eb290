// The static geometry of a world: its bounds, its buildings and its levels. A copy of a template
// has the template's.
#pragma once

#include <bitset>

#include "game/space/obstacles.h"
#include "level/loaded_level.h"
#include "protocol/codec/instance_ids.h"

namespace nimbara::game {

// Returns the nearest position within `bounds`, between `floor_height` and max_altitude_m.
[[nodiscard]] Vector3 clamp_position(const Rectangle& bounds, std::int32_t floor_height,
                                     Vector3 position);
// Returns null if the instance has no level.
[[nodiscard]] const proto::Level* find_level_definition(const proto::WorldDefinition& definition,
                                                        InstanceId instance);
// Returns the lowest z of the instance, which is 0 unless its level extends below that.
[[nodiscard]] std::int32_t get_floor_height(const proto::WorldDefinition& definition,
                                            InstanceId instance);

class Terrain {
 public:
  explicit Terrain(const proto::WorldDefinition& definition, level::LevelSet levels = {});

  void set_levels(level::LevelSet levels) { levels_ = std::move(levels); }
  // Returns null if the instance has no level.
  [[nodiscard]] const level::LoadedLevel* find_level(InstanceId instance) const;

  [[nodiscard]] const Rectangle& get_bounds() const { return bounds_; }
  // As ObstacleGrid::visit_boxes.
  template <typename Visitor>
  void visit_buildings(const Pose& pose, Vector3 displacement, const Visitor& visit) const {
    buildings_.visit_boxes({resolve_copy(pose.instance), pose.position}, displacement, visit);
  }
  [[nodiscard]] std::int32_t get_floor_height(InstanceId instance) const;
  [[nodiscard]] Vector3 clamp_position(InstanceId instance, Vector3 position) const;
  // Shortens the components of `displacement` that lead out of the bounds, or further out.
  [[nodiscard]] Vector3 clip_to_bounds(const Pose& pose, Vector3 displacement) const;
  // Shortens a climb that leads above the world's flight ceiling, or further above it.
  [[nodiscard]] Vector3 clip_climb(Vector3 position, Vector3 displacement) const;
  // Calls visit(box) for the buildings that can block the path, relative to pose.position. On a
  // level they also block a body whose feet are below them, unless its head is too.
  template <typename Visitor>
  void visit_blocking_boxes(const Pose& pose, Vector3 displacement, const Visitor& visit) const {
    visit_buildings(pose, displacement, [&](ObjectId /*id*/, Box box) {
      if (levels_.contains(resolve_copy(pose.instance))) box.min.z -= headroom;
      visit(box);
    });
  }
  // Returns whether the straight path stays within the bounds, and hits no building.
  [[nodiscard]] bool is_path_clear_of_boxes(const Pose& pose, Vector3 displacement) const;
  // Also requires that it hits no wall of a level.
  [[nodiscard]] bool is_path_clear(const Pose& pose, Vector3 displacement) const;

 private:
  static const std::int32_t headroom;

  // As get_defined_instance.
  [[nodiscard]] InstanceId resolve_copy(InstanceId instance) const {
    const InstanceId range_template = get_range_template(instance);
    return template_ids_[to_number(range_template)] ? range_template : instance;
  }

  Rectangle bounds_;
  std::int32_t flight_ceiling_;
  std::bitset<max_template_id + 1> template_ids_;
  ObstacleGrid buildings_;
  level::LevelSet levels_;
  std::map<InstanceId, std::int32_t> floor_heights_;
};

}  // namespace nimbara::game
