// The area that the visible members of a group cover.
#pragma once

#include <optional>

#include "objects/object_store.h"

namespace nimbara {

// The rectangle includes its maximum edges. Returns nothing if no member is visible.
[[nodiscard]] std::optional<Rectangle> find_visible_extent(const ObjectStore& store,
                                                           std::span<const ObjectId> members);

// Returns whether `extent` is absent, or within `margin` of `area`.
[[nodiscard]] bool is_within_margin(const std::optional<Rectangle>& extent, const Rectangle& area,
                                    std::int32_t margin);

[[nodiscard]] inline bool is_obstacle(const Object& object) {
  return (object.layers & proto::LAYER_OBSTACLE) != 0;
}

// Returns the group's door, or null. A door has no parent, so a group has at most one. The group
// belongs to the shard whose district contains that door, without a margin.
[[nodiscard]] const Object* find_obstacle(const ObjectStore& store,
                                          std::span<const ObjectId> members);

}  // namespace nimbara
