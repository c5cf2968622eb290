// Chooses where to split a leaf. These functions reorder its samples.
#pragma once

#include <optional>

#include "coordinator/layout.h"

namespace nimbara::coordinator {

// Returns a cut with about `lower_fraction` of the weight below it: between two instances, or
// across the longer axis. In the latter case each side is at least `min_width` wide, or a quarter
// of the leaf if that is less.
[[nodiscard]] std::optional<Cut> find_weight_cut(const Layout& layout, const Leaf& leaf,
                                                 double lower_fraction, std::int64_t min_width);

// Returns a cut near the players' median that puts at least a tenth of them on each side: between
// two instances, or else one that leaves each side `min_width` wide.
[[nodiscard]] std::optional<Cut> find_player_cut(const Layout& layout, const Leaf& leaf,
                                                 std::int64_t min_width);

[[nodiscard]] Side find_heavier_side(const Leaf& leaf, Cut cut);

}  // namespace nimbara::coordinator
