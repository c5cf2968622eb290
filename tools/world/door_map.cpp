#include "tools/world/door_map.h"

#include <numbers>

namespace nimbara::bench {
namespace {

constexpr int cell_shift = 17;  // 32 m.
constexpr int turn_step_count = 12;
constexpr double door_half_width_m = 0.5;
constexpr double door_radius_m = 0.75;  // To its corners, rounded up.

Cell get_door_cell(Point point) { return get_cell({.position = to_position(point)}, cell_shift); }

}  // namespace

void DoorMap::add_door(Point position) { cells_[get_door_cell(position)].push_back(position); }

bool DoorMap::is_near_door(Point position) const {
  return !find_door_offsets(position, clearance_m).empty();
}

bool DoorMap::has_door_between(Point position, Point target) const {
  const Point line = target - position;
  const double length_m = get_length(line);
  if (length_m == 0) return false;
  return std::ranges::any_of(
      find_door_offsets(position, length_m + door_radius_m), [&](Point offset) {
        const double forward_m = (offset.x * line.x + offset.y * line.y) / length_m;
        const double lateral_m = (offset.x * line.y - offset.y * line.x) / length_m;
        return forward_m > 0 && std::abs(lateral_m) < door_radius_m &&
               std::min(get_length(offset), get_length(offset - line)) >= door_half_width_m;
      });
}

Point DoorMap::find_free_direction(Point position, Point direction, double lookahead_m) const {
  const std::vector<Point> offsets = find_door_offsets(position, lookahead_m + clearance_m);
  for (int step = 0; step <= turn_step_count; ++step) {
    for (const int sign : {1, -1}) {
      const Point candidate =
          rotate_vector(direction, sign * step * std::numbers::pi / turn_step_count);
      const auto is_ahead = [&](Point offset) {
        const double forward_m = offset.x * candidate.x + offset.y * candidate.y;
        const double lateral_m = offset.x * candidate.y - offset.y * candidate.x;
        return forward_m > 0 && std::abs(lateral_m) < clearance_m;
      };
      if (std::ranges::none_of(offsets, is_ahead)) return candidate;
    }
  }
  return direction;
}

std::vector<Point> DoorMap::find_door_offsets(Point position, double radius_m) const {
  const Cell first = get_door_cell(position - Point{radius_m, radius_m});
  const Cell last = get_door_cell(position + Point{radius_m, radius_m});
  std::vector<Point> offsets;
  for (Cell cell = first; cell.x <= last.x; ++cell.x) {
    for (cell.y = first.y; cell.y <= last.y; ++cell.y) {
      const auto entry = cells_.find(cell);
      if (entry == cells_.end()) continue;
      for (const Point door : entry->second) {
        if (get_length(door - position) < radius_m) offsets.push_back(door - position);
      }
    }
  }
  return offsets;
}

}  // namespace nimbara::bench
