// Everything that blocks movement and reach in one partition: the terrain and the closed doors.
#pragma once

#include <functional>

#include "game/space/terrain.h"
#include "objects/object_store.h"

namespace nimbara::game {

// A door in `store` counts by its state there, and any other by its state in `saved_doors`.
class ObstacleMap {
 public:
  using DoorLoader = std::function<bool(const Pose&, Vector3)>;

  // Without `load_doors`, `saved_doors` is complete.
  ObstacleMap(const Terrain& terrain, const ObstacleGrid& saved_doors, const ObjectStore& store,
              DoorLoader load_doors = {})
      : terrain_(terrain),
        saved_doors_(saved_doors),
        store_(store),
        load_doors_(std::move(load_doors)) {}

  // Returns whether it has every door that can block the line. Otherwise it requests them.
  [[nodiscard]] bool load_doors(const Pose& pose, Vector3 end) const {
    return !load_doors_ || load_doors_(pose, end);
  }
  [[nodiscard]] const Terrain& get_terrain() const { return terrain_; }
  // Call it after a root has entered or left the store, or a transaction has changed it.
  void refresh_root(ObjectId id);

  // Like ObstacleGrid::visit_boxes.
  template <typename Visitor>
  void visit_doors(const Pose& pose, Vector3 displacement, const Visitor& visit) const {
    own_doors_.visit_boxes(pose, displacement, visit);
    saved_doors_.visit_boxes(pose, displacement, [&](ObjectId door, const Box& box) {
      if (store_.find(door) == nullptr) visit(door, box);
    });
  }

  // Returns whether the line from `pose` to `end` crosses a box that contains neither of
  // them, or whether a level and its boxes together obstruct the sight between them.
  [[nodiscard]] bool is_line_obstructed(const Pose& pose, Vector3 end) const;
  // Likewise, but it tests the line itself against the level.
  [[nodiscard]] bool is_ray_obstructed(const Pose& pose, Vector3 end) const;
  [[nodiscard]] bool is_inside_box(const Pose& pose) const;

 private:
  [[nodiscard]] bool crosses_box(const Pose& pose, Vector3 end) const;

  const Terrain& terrain_;
  const ObstacleGrid& saved_doors_;
  const ObjectStore& store_;
  DoorLoader load_doors_;
  ObstacleGrid own_doors_;
};

}  // namespace nimbara::game
