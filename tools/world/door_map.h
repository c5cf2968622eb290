// The positions of a world's doors, which bots avoid because a closed one blocks movement and
// reach.
#pragma once

#include <vector>

#include "core/containers.h"
#include "tools/scenario/points.h"

namespace nimbara::bench {

class DoorMap {
 public:
  // The distance that bots keep from the center of a door.
  static constexpr double clearance_m = 1.5;

  void add_door(Point position);
  [[nodiscard]] bool is_near_door(Point position) const;
  // Returns whether a door that is at neither point would, if closed, obstruct an action.
  [[nodiscard]] bool has_door_between(Point position, Point target) const;
  // Returns the unit vector closest to `direction` along which `lookahead_m` are free of doors, or
  // `direction` if there is none.
  [[nodiscard]] Point find_free_direction(Point position, Point direction,
                                          double lookahead_m) const;

 private:
  [[nodiscard]] std::vector<Point> find_door_offsets(Point position, double radius_m) const;

  HashMap<Cell, std::vector<Point>> cells_;
};

}  // namespace nimbara::bench
