// The area that the visible members of a group cover.
#pragma once

#include <optional>

#include "authority/object_store.h"

namespace nimbara {

// The rectangle includes its maximum edges. Returns nothing if no member is visible.
[[nodiscard]] std::optional<Rectangle> find_visible_extent(const ObjectStore& store,
                                                           std::span<const ObjectId> members);

// Returns whether `extent` is absent, or within `margin` of `area`.
[[nodiscard]] bool is_within_margin(const std::optional<Rectangle>& extent, const Rectangle& area,
                                    std::int32_t margin);

}  // namespace nimbara
