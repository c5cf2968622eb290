#include "objects/group_extent.h"

namespace nimbara {

std::optional<Rectangle> find_visible_extent(const ObjectStore& store,
                                             std::span<const ObjectId> members) {
  std::optional<Rectangle> extent;
  for (const ObjectId id : members) {
    const Object& member = store.get(id);
    if (member.layers == 0) continue;
    const auto [x, y, z] = member.pose.position;
    const Rectangle previous = extent.value_or(Rectangle{x, y, x, y});
    extent = Rectangle{std::min(previous.min_x, x), std::min(previous.min_y, y),
                       std::max(previous.max_x, x), std::max(previous.max_y, y)};
  }
  return extent;
}

bool is_within_margin(const std::optional<Rectangle>& extent, const Rectangle& area,
                      std::int32_t margin) {
  return !extent || (area.contains({extent->min_x, extent->min_y}, margin) &&
                     area.contains({extent->max_x, extent->max_y}, margin));
}

const Object* find_obstacle(const ObjectStore& store, std::span<const ObjectId> members) {
  for (const ObjectId id : members) {
    if (const Object& member = store.get(id); is_obstacle(member)) return &member;
  }
  return nullptr;
}

}  // namespace nimbara
