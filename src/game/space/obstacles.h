// Collision of moving points with axis-aligned boxes.
#pragma once

#include <algorithm>
#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "core/containers.h"
#include "objects/object.h"

namespace nimbara::game {

// Only the interior is solid: a point may lie on a face.
struct Box {
  Vector3 min;
  Vector3 max;

  [[nodiscard]] bool contains(Vector3 point) const;
  [[nodiscard]] Vector3 find_nearest_point(Vector3 point) const;
};

[[nodiscard]] Box make_door_box(const Object& door);

struct BoxHit {
  double fraction = -std::numeric_limits<double>::infinity();  // A fraction of the displacement.
  std::int32_t Vector3::*axis = &Vector3::x;                   // Perpendicular to the face.
  std::int32_t face = 0;                                       // Its coordinate on that axis.
};

// Returns where the segment from the origin to `displacement` enters `box`.
[[nodiscard]] std::optional<BoxHit> find_box_hit(Vector3 displacement, const Box& box);

// Returns the part of `displacement` that a point at the origin can travel. It slides along the
// faces that it hits. A box that contains the origin is ignored, so nothing is trapped.
[[nodiscard]] Vector3 clip_displacement(Vector3 displacement, std::span<const Box> boxes);

// A spatial index of boxes.
class ObstacleGrid {
 public:
  void put(ObjectId id, InstanceId instance, const Box& box);
  void erase(ObjectId id);
  // Indexes `object` if it is a closed door, and erases its entry otherwise.
  void update_door(const Object& object);
  [[nodiscard]] bool is_empty() const { return entries_.empty(); }

  // Calls visit(id, box) for the boxes near the path, with the box relative to pose.position. A
  // box may be visited more than once.
  template <typename Visitor>
  void visit_boxes(const Pose& pose, Vector3 displacement, const Visitor& visit) const {
    if (is_empty()) return;
    visit_cells(pose.instance, pose.position, pose.position + displacement, [&](const Cell& cell) {
      const auto found = cells_.find(cell);
      if (found == cells_.end()) return;
      for (const Entry& entry : found->second) {
        visit(entry.id, Box{entry.box.min - pose.position, entry.box.max - pose.position});
      }
    });
  }

 private:
  struct Entry {
    ObjectId id{};
    InstanceId instance{};
    Box box;
  };

  template <typename Visitor>
  static void visit_cells(InstanceId instance, Vector3 from, Vector3 to, const Visitor& visit) {
    constexpr int shift = 18;  // 64 m.
    for (int y = std::min(from.y, to.y) >> shift; y <= std::max(from.y, to.y) >> shift; ++y) {
      for (int x = std::min(from.x, to.x) >> shift; x <= std::max(from.x, to.x) >> shift; ++x) {
        visit(Cell{instance, x, y});
      }
    }
  }

  HashMap<Cell, std::vector<Entry>> cells_;
  HashMap<ObjectId, Entry> entries_;
};

}  // namespace nimbara::game
